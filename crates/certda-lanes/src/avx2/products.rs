//! The Montgomery products of [`super::field`], before their carries.
//!
//! They are in assembly because they need all 16 registers: `ymm0` to `ymm13` hold the columns,
//! `ymm14` a row's factor, and `ymm15` one product. The compiler spills and moves the columns.

use super::constants::{MODULUS, NEGATED_INVERSE};
use super::field::{Columns, Fp, LIMB_MASK, splat_word};
use std::arch::asm;
use std::arch::x86_64::__m256i;

#[repr(C)]
struct Constants(Fp, [__m256i; 2]);

static CONSTANTS: Constants = Constants(
    Fp::splat(&MODULUS),
    [splat_word(NEGATED_INVERSE), splat_word(LIMB_MASK)],
);

/// Adds `ymm14` times the limbs of `$element`, from `$first_limb` on, to the columns.
macro_rules! add_row {
    ($element:literal, $first_limb:literal) => {
        concat!(
            ".irp limb, 0,1,2,3,4,5,6,7,8,9,10,11,12,13\n",
            ".if \\limb >= ",
            $first_limb,
            "\n",
            "vpmuludq ymm15, ymm14, [",
            $element,
            " + 32 * \\limb]\n",
            "vpaddq ymm\\limb, ymm\\limb, ymm15\n",
            ".endif\n",
            ".endr",
        )
    };
}

/// Adds the multiple of `p` that clears the lowest column, and moves every column down by one.
macro_rules! reduce_row {
    () => { reduce_row!(2 1, 3 2, 4 3, 5 4, 6 5, 7 6, 8 7, 9 8, 10 9, 11 10, 12 11, 13 12) };
    ($($source:literal $destination:literal),*) => {
        concat!(
            "vpmuludq ymm14, ymm0, [{constants} + 32 * 14]\n",
            "vpand ymm14, ymm14, [{constants} + 32 * 15]\n",
            "vpmuludq ymm15, ymm14, [{constants}]\n",
            "vpaddq ymm0, ymm0, ymm15\n",
            "vpsrlq ymm0, ymm0, 29\n",
            "vpmuludq ymm15, ymm14, [{constants} + 32]\n",
            "vpaddq ymm1, ymm1, ymm15\n",
            "vpaddq ymm0, ymm0, ymm1\n",
            $(
                "vpmuludq ymm15, ymm14, [{constants} + 32 * ", $source, "]\n",
                "vpaddq ymm", $destination, ", ymm", $source, ", ymm15\n",
            )*
            "vpxor xmm13, xmm13, xmm13",
        )
    };
}

/// Runs `$line`s on columns that start at zero, and returns the columns.
macro_rules! compute_columns {
    ([$($line:expr),* $(,)?], $($operand:tt)*) => {{
        let mut columns: Columns = [splat_word(0); _];
        // SAFETY: the assembly reads only the 14 limbs of its elements, and `CONSTANTS`.
        unsafe {
            asm!(
                $($line),*,
                constants = in(reg) &CONSTANTS,
                $($operand)*
                inout("ymm0") columns[0], inout("ymm1") columns[1], inout("ymm2") columns[2],
                inout("ymm3") columns[3], inout("ymm4") columns[4], inout("ymm5") columns[5],
                inout("ymm6") columns[6], inout("ymm7") columns[7], inout("ymm8") columns[8],
                inout("ymm9") columns[9], inout("ymm10") columns[10], inout("ymm11") columns[11],
                inout("ymm12") columns[12], inout("ymm13") columns[13], out("ymm14") _, out("ymm15") _,
                options(pure, readonly, nostack),
            );
        }
        columns
    }};
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn multiply_elements(a: &Fp, b: &Fp) -> Columns {
    compute_columns!(
        [
            "2:",
            "vmovdqa ymm14, [{a} + {offset}]",
            add_row!("{b}", 0),
            reduce_row!(),
            "add {offset}, 32",
            "cmp {offset}, 32 * 14",
            "jne 2b",
        ],
        a = in(reg) a, b = in(reg) b, offset = inout(reg) 0_usize => _,
    )
}

/// Returns `a * b + c * d`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn sum_products(a: &Fp, b: &Fp, c: &Fp, d: &Fp) -> Columns {
    compute_columns!(
        [
            "2:",
            "vmovdqa ymm14, [{a} + {offset}]",
            add_row!("{b}", 0),
            "vmovdqa ymm14, [{c} + {offset}]",
            add_row!("{d}", 0),
            reduce_row!(),
            "add {offset}, 32",
            "cmp {offset}, 32 * 14",
            "jne 2b",
        ],
        a = in(reg) a, b = in(reg) b, c = in(reg) c, d = in(reg) d, offset = inout(reg) 0_usize => _,
    )
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn square_element(a: &Fp) -> Columns {
    compute_columns!(
        [
            ".irp row, 0,1,2,3,4,5,6,7,8,9,10,11,12,13",
            "vmovdqa ymm14, [{a} + 32 * \\row]",
            "vpmuludq ymm15, ymm14, ymm14",
            "vpaddq ymm\\row, ymm\\row, ymm15",
            "vpaddq ymm14, ymm14, ymm14",
            add_row!("{a}", "\\row + 1"),
            reduce_row!(),
            ".endr",
        ],
        a = in(reg) a,
    )
}
