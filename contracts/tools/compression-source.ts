/** Generates src/libraries/Blake3Compression.sol, the unrolled BLAKE3 compression function. */

import { format, resolveConfig } from "prettier";
import { fileURLToPath } from "node:url";

export const COMPRESSION_SOURCE_PATH = fileURLToPath(
  new URL("../../src/libraries/Blake3Compression.sol", import.meta.url),
);

const MESSAGE_PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const ROUND_COUNT = 7;
/** Leaves room for the return values that Solidity allocates before a function's first statement. */
const SCRATCH_START = 0x200;
const SCRATCH_STRIDE = 56;

const getWordAddress = (wordIndex: number): number => SCRATCH_START + SCRATCH_STRIDE * wordIndex;

function emitMessageStores(name: string, firstWordIndex: number): string[] {
  return Array.from({ length: 8 }, (_, index) => {
    const word = `and(0xffffffff, shr(${224 - 32 * index}, ${name}))`;
    return `mstore(${getWordAddress(firstWordIndex + index)}, ${word})`;
  });
}

function emitMessageLoad(wordIndexes: number[]): string {
  return wordIndexes
    .map((wordIndex, lane) => `mload(${getWordAddress(wordIndex) + 8 * lane})`)
    .reduce((left, right) => `or(${right}, ${left})`);
}

function emitBitRotation(value: string, bitCount: number): string {
  return `and(mask, shr(${bitCount}, mul(0x100000001, and(mask, ${value}))))`;
}

function emitLaneRotation(row: string, laneCount: number): string {
  return `${row} := mulmod(${row}, LANE_${4 - laneCount}, ALL_ONES)`;
}

function emitMix(wordIndexes: number[]): string[] {
  const emitHalfMix = (parity: number, firstRotation: number, secondRotation: number) => [
    `a := add(a, add(b, ${emitMessageLoad(wordIndexes.filter((_, index) => index % 2 === parity))}))`,
    `d := ${emitBitRotation("xor(d, a)", firstRotation)}`,
    "c := add(c, d)",
    `b := ${emitBitRotation("xor(b, c)", secondRotation)}`,
  ];
  return [...emitHalfMix(0, 16, 12), ...emitHalfMix(1, 8, 7)];
}

function emitRounds(): string[] {
  const lines = [];
  let schedule = [...MESSAGE_PERMUTATION.keys()];
  for (let round = 1; round <= ROUND_COUNT; round++) {
    lines.push(`// Round ${round}: columns`, ...emitMix(schedule.slice(0, 8)));
    lines.push(emitLaneRotation("b", 1), emitLaneRotation("c", 2), emitLaneRotation("d", 3));
    lines.push(`// Round ${round}: diagonals`, ...emitMix(schedule.slice(8)));
    lines.push(emitLaneRotation("b", 3), emitLaneRotation("c", 2), emitLaneRotation("d", 1));
    schedule = schedule.map((wordIndex) => MESSAGE_PERMUTATION[wordIndex] ?? 0);
  }
  return lines;
}

export async function generateCompressionSource(): Promise<string> {
  const source = `// SPDX-License-Identifier: MIT
// Generated from tools/compression-source.ts by \`npm run generate\`. Do not edit.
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

uint256 constant SCRATCH_START = ${SCRATCH_START};
uint256 constant SCRATCH_END = ${getWordAddress(16)};
uint256 constant LANE_1 = 1 << 64;
uint256 constant LANE_2 = 1 << 128;
uint256 constant LANE_3 = 1 << 192;
uint256 constant ALL_ONES = 0x${"ff".repeat(32)};

/// Reverses the bytes of each 32-bit word of \`value\`.
function swapBytes(uint256 value) pure returns (uint256) {
    uint256 mask = 0x${"00ff".repeat(16)};
    value = ((value >> 8) & mask) | ((value & mask) << 8);
    mask = 0x${"0000ffff".repeat(8)};
    return ((value >> 16) & mask) | ((value & mask) << 16);
}

/// Compresses the block \`left || right\`. \`a\` and \`b\` are the chaining value. The lanes of \`d\` are
/// the counter's two words, the block's length and the flags. Returns the next \`a\` and \`b\`.
function compressBlock(uint256 a, uint256 b, uint256 d, bytes32 left, bytes32 right) pure returns (uint256, uint256) {
    uint256 words = swapBytes(uint256(left));
    assembly {
        ${emitMessageStores("words", 0).join("\n")}
    }
    words = swapBytes(uint256(right));
    assembly {
        ${emitMessageStores("words", 8).join("\n")}
        let mask := 0x${"00000000ffffffff".repeat(4)}
        let c := 0x00000000a54ff53a000000003c6ef37200000000bb67ae85000000006a09e667
        ${emitRounds().join("\n")}
        a := and(mask, xor(a, c))
        b := xor(b, d)
    }
    return (a, b);
}
`;
  const options = await resolveConfig(COMPRESSION_SOURCE_PATH);
  return format(source, { ...options, filepath: COMPRESSION_SOURCE_PATH });
}
