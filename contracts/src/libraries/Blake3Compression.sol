// SPDX-License-Identifier: MIT
// Generated from tools/compression-source.ts by `npm run generate`. Do not edit.
pragma solidity ^0.8.28;
/* solhint-disable function-max-lines */

// Each row of the 4x4 state is one EVM word with four 64-bit lanes, the first lowest. A lane has 32
// value bits and 32 bits for carries, so one operation advances four mixes.
//
// - Multiplying a lane by 0x100000001 repeats its value, so that a shift rotates its bits.
// - Multiplying a row by 2^(64 * i) modulo 2^256 - 1 rotates its lanes. That is wrong only for a row
//   of all ones, and no lane reaches 2^40.
// - In the scratch memory each message word has 28 zero bytes before it and 24 after it, so that a
//   load at 8 * i bytes from its address puts it in lane i.

uint256 constant SCRATCH_START = 512;
uint256 constant SCRATCH_END = 1408;
uint256 constant LANE_1 = 1 << 64;
uint256 constant LANE_2 = 1 << 128;
uint256 constant LANE_3 = 1 << 192;
uint256 constant ALL_ONES = 0xffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff;

/// Reverses the bytes of each 32-bit word of `value`.
function swapBytes(uint256 value) pure returns (uint256) {
    uint256 mask = 0x00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff;
    value = ((value >> 8) & mask) | ((value & mask) << 8);
    mask = 0x0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff;
    return ((value >> 16) & mask) | ((value & mask) << 16);
}

/// Compresses the block `left || right`. `a` and `b` are the chaining value. The lanes of `d` are
/// the counter's two words, the block's length and the flags. Returns the next `a` and `b`.
function compressBlock(
    uint256 a,
    uint256 b,
    uint256 d,
    bytes32 left,
    bytes32 right
) pure returns (uint256, uint256) {
    uint256 words = swapBytes(uint256(left));
    assembly {
        mstore(512, and(0xffffffff, shr(224, words)))
        mstore(568, and(0xffffffff, shr(192, words)))
        mstore(624, and(0xffffffff, shr(160, words)))
        mstore(680, and(0xffffffff, shr(128, words)))
        mstore(736, and(0xffffffff, shr(96, words)))
        mstore(792, and(0xffffffff, shr(64, words)))
        mstore(848, and(0xffffffff, shr(32, words)))
        mstore(904, and(0xffffffff, shr(0, words)))
    }
    words = swapBytes(uint256(right));
    assembly {
        mstore(960, and(0xffffffff, shr(224, words)))
        mstore(1016, and(0xffffffff, shr(192, words)))
        mstore(1072, and(0xffffffff, shr(160, words)))
        mstore(1128, and(0xffffffff, shr(128, words)))
        mstore(1184, and(0xffffffff, shr(96, words)))
        mstore(1240, and(0xffffffff, shr(64, words)))
        mstore(1296, and(0xffffffff, shr(32, words)))
        mstore(1352, and(0xffffffff, shr(0, words)))
        let mask := 0x00000000ffffffff00000000ffffffff00000000ffffffff00000000ffffffff
        let c := 0x00000000a54ff53a000000003c6ef37200000000bb67ae85000000006a09e667
        // Round 1: columns
        a := add(a, add(b, or(mload(872), or(mload(752), or(mload(632), mload(512))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(928), or(mload(808), or(mload(688), mload(568))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_3, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_1, ALL_ONES)
        // Round 1: diagonals
        a := add(a, add(b, or(mload(1320), or(mload(1200), or(mload(1080), mload(960))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(1376), or(mload(1256), or(mload(1136), mload(1016))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_1, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_3, ALL_ONES)
        // Round 2: columns
        a := add(a, add(b, or(mload(760), or(mload(920), or(mload(688), mload(624))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(1264), or(mload(528), or(mload(1080), mload(848))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_3, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_1, ALL_ONES)
        // Round 2: diagonals
        a := add(a, add(b, or(mload(1376), or(mload(1032), or(mload(1192), mload(568))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(984), or(mload(1312), or(mload(800), mload(1128))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_1, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_3, ALL_ONES)
        // Round 3: columns
        a := add(a, add(b, or(mload(928), or(mload(1256), or(mload(1080), mload(680))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(1320), or(mload(640), or(mload(1192), mload(736))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_3, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_1, ALL_ONES)
        // Round 3: diagonals
        a := add(a, add(b, or(mload(984), or(mload(1144), or(mload(1024), mload(848))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(592), or(mload(1368), or(mload(520), mload(792))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_1, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_3, ALL_ONES)
        // Round 4: columns
        a := add(a, add(b, or(mload(1264), or(mload(1312), or(mload(1192), mload(1072))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(1376), or(mload(696), or(mload(1024), mload(904))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_3, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_1, ALL_ONES)
        // Round 4: diagonals
        a := add(a, add(b, or(mload(592), or(mload(808), or(mload(1136), mload(736))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(872), or(mload(976), or(mload(632), mload(512))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_1, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_3, ALL_ONES)
        // Round 5: columns
        a := add(a, add(b, or(mload(1320), or(mload(1368), or(mload(1024), mload(1184))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(984), or(mload(1088), or(mload(1136), mload(1240))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_3, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_1, ALL_ONES)
        // Round 5: diagonals
        a := add(a, add(b, or(mload(872), or(mload(528), or(mload(800), mload(904))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(760), or(mload(584), or(mload(688), mload(624))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_1, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_3, ALL_ONES)
        // Round 6: columns
        a := add(a, add(b, or(mload(1376), or(mload(976), or(mload(1136), mload(1016))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(592), or(mload(1200), or(mload(800), mload(1296))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_3, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_1, ALL_ONES)
        // Round 6: diagonals
        a := add(a, add(b, or(mload(760), or(mload(640), or(mload(520), mload(1240))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(928), or(mload(864), or(mload(1080), mload(680))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_1, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_3, ALL_ONES)
        // Round 7: columns
        a := add(a, add(b, or(mload(984), or(mload(584), or(mload(800), mload(1128))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(872), or(mload(1032), or(mload(520), mload(1352))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_3, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_1, ALL_ONES)
        // Round 7: diagonals
        a := add(a, add(b, or(mload(928), or(mload(696), or(mload(632), mload(1296))))))
        d := and(mask, shr(16, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(12, mul(0x100000001, and(mask, xor(b, c)))))
        a := add(a, add(b, or(mload(1264), or(mload(752), or(mload(1192), mload(1072))))))
        d := and(mask, shr(8, mul(0x100000001, and(mask, xor(d, a)))))
        c := add(c, d)
        b := and(mask, shr(7, mul(0x100000001, and(mask, xor(b, c)))))
        b := mulmod(b, LANE_1, ALL_ONES)
        c := mulmod(c, LANE_2, ALL_ONES)
        d := mulmod(d, LANE_3, ALL_ONES)
        a := and(mask, xor(a, c))
        b := xor(b, d)
    }
    return (a, b);
}
