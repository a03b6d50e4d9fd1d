/*
 * blst, with the functions of blst_port.rs in place of six of its portable field operations. They
 * belong to the interface that blst implements in assembly on other targets.
 */

#include "keygen.c"
#include "hash_to_field.c"
#include "e1.c"
#include "map_to_g1.c"
#include "e2.c"
#include "map_to_g2.c"
#include "fp12_tower.c"
#include "pairing.c"
#include "aggregate.c"
#include "exp.c"
#include "sqrt.c"
#include "recip.c"
#include "bulk_addition.c"
#include "multi_scalar.c"
#include "consts.c"
#include "exports.c"

/* Renames the portable definitions, so that the calls above stay unresolved. */
#define mul_mont_384 portable_mul_mont_384
#define sqr_mont_384 portable_sqr_mont_384
#define sqr_n_mul_mont_383 portable_sqr_n_mul_mont_383
#define mul_mont_384x portable_mul_mont_384x
#define add_mod_384 portable_add_mod_384
#define sub_mod_384 portable_sub_mod_384
#define mul_by_3_mod_384 portable_mul_by_3_mod_384
#define lshift_mod_384 portable_lshift_mod_384
#include "no_asm.h"
#undef mul_by_3_mod_384
#undef lshift_mod_384
#undef mul_mont_384
#undef sqr_mont_384
#undef sqr_n_mul_mont_383
#undef mul_mont_384x
#undef add_mod_384
#undef sub_mod_384

/* Selects the versions in vect.c, which consist of additions. */
#define mul_by_3_mod_384 mul_by_3_mod_384
#define lshift_mod_384 lshift_mod_384

/* Otherwise vect.c would include no_asm.h again. */
#undef __BLST_NO_ASM__
#include "vect.c"
