//! The signers that the product does not use. journal/bls-lanes.md compares them.

use blst::min_sig::SecretKey;
use blst::{blst_p1, blst_scalar};
use certda_lanes::{BLST_BACKEND, Backend, Point};
use std::ptr::{null, null_mut};

/// blst's own signing: one inversion for the hash, and a slower one for the signature.
pub fn sign_singly(messages: &[&[u8]], domain: &[u8], key: &SecretKey) -> Vec<Point> {
    let scalar: &blst_scalar = key.into();
    let sign_message = |message: &&[u8]| {
        let (mut hash, mut signature) = (blst_p1::default(), Point::default());
        // SAFETY: the serialized output may be null; the other arguments are references.
        unsafe {
            blst::blst_p1_from_affine(
                &mut hash,
                &BLST_BACKEND.hash_messages(&[message], domain)[0],
            );
            blst::blst_sign_pk2_in_g2(null_mut(), &mut signature, &hash, scalar);
        }
        signature
    };
    messages.iter().map(sign_message).collect()
}

/// Hashes in the lanes of `backend`, and passes the key only to blst.
pub fn sign_with_key_in_blst(
    backend: &dyn Backend,
    messages: &[&[u8]],
    domain: &[u8],
    key: &SecretKey,
) -> Vec<Point> {
    let scalar: &blst_scalar = key.into();
    let multiply_hash = |hash: &Point| {
        let [mut projective, mut product] = [blst_p1::default(); 2];
        // SAFETY: the scalar has 255 bits, and the other arguments are references.
        unsafe {
            blst::blst_p1_from_affine(&mut projective, hash);
            blst::blst_p1_mult(&mut product, &projective, scalar.b.as_ptr(), 255);
        }
        product
    };
    let hashes = backend.hash_messages(messages, domain);
    let products: Vec<_> = hashes.iter().map(multiply_hash).collect();
    let mut signatures = vec![Point::default(); products.len()];
    let pointers = [products.as_ptr(), null()];
    // SAFETY: a null second pointer marks the first as an array of `products.len()` points.
    unsafe { blst::blst_p1s_to_affine(signatures.as_mut_ptr(), pointers.as_ptr(), products.len()) };
    signatures
}
