//! Exports [`field`] under the names that blst's C code calls.
//!
//! blst passes the modulus of the base field to all of them, so they ignore that argument and its
//! inverse. Each pointer must be valid for its type, and the output may be one of the inputs.

use crate::field::{self, Element};

/// blst aligns its elements to its 32-bit limbs.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Operand(Element);

type Input = *const Operand;
type Output = *mut Operand;

#[unsafe(no_mangle)]
unsafe extern "C" fn add_mod_384(output: Output, a: Input, b: Input, _: Input) {
    // SAFETY: see the module comment.
    unsafe { (*output).0 = field::add((*a).0, (*b).0) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sub_mod_384(output: Output, a: Input, b: Input, _: Input) {
    // SAFETY: see the module comment.
    unsafe { (*output).0 = field::subtract((*a).0, (*b).0) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mul_mont_384(output: Output, a: Input, b: Input, _: Input, _: u32) {
    // SAFETY: see the module comment.
    unsafe { (*output).0 = field::multiply((*a).0, (*b).0) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sqr_mont_384(output: Output, a: Input, _: Input, _: u32) {
    // SAFETY: see the module comment.
    unsafe { (*output).0 = field::square((*a).0) }
}

/// Squares `a` `count` times, and multiplies by `b`.
#[unsafe(no_mangle)]
unsafe extern "C" fn sqr_n_mul_mont_383(
    output: Output,
    a: Input,
    count: usize,
    _: Input,
    _: u32,
    b: Input,
) {
    // SAFETY: see the module comment.
    unsafe { (*output).0 = field::square_and_multiply((*a).0, count, (*b).0) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mul_mont_384x(
    output: *mut [Operand; 2],
    a: *const [Operand; 2],
    b: *const [Operand; 2],
    _: Input,
    _: u32,
) {
    // SAFETY: see the module comment.
    unsafe {
        let [a, b] = [*a, *b].map(|[real, imaginary]| [real.0, imaginary.0]);
        let [real, imaginary] = field::multiply_complex(a, b);
        *output = [Operand(real), Operand(imaginary)];
    }
}
