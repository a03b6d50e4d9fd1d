/** The inner nodes of a keyed BLAKE3 tree, which hash libraries do not expose. */

export const CHUNK_LENGTH = 1024;

const BLOCK_LENGTH = 64;
const INITIAL_WORDS = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a];
const MESSAGE_PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const [CHUNK_START, CHUNK_END, PARENT, ROOT, KEYED_HASH] = [1, 2, 4, 8, 16];
/** The indexes in the state of each mix of a round: four columns, then four diagonals. */
const MIXES = [
  [0, 4, 8, 12],
  [1, 5, 9, 13],
  [2, 6, 10, 14],
  [3, 7, 11, 15],
  [0, 5, 10, 15],
  [1, 6, 11, 12],
  [2, 7, 8, 13],
  [3, 4, 9, 14],
] as const;

/** The chaining value of `chunk`, or with `isRoot` its hash. Its length is a multiple of 64. */
export function hashChunk(
  key: Uint8Array,
  chunk: Uint8Array,
  chunkIndex: number,
  isRoot: boolean,
): Uint8Array {
  let chainingValue = key;
  for (let start = 0; start < chunk.length; start += BLOCK_LENGTH) {
    const end = start + BLOCK_LENGTH;
    const endFlags = end === chunk.length ? CHUNK_END | (isRoot ? ROOT : 0) : 0;
    const flags = (start === 0 ? CHUNK_START : 0) | endFlags;
    chainingValue = compressBlock(chainingValue, chunk.subarray(start, end), chunkIndex, flags);
  }
  return chainingValue;
}

/** `children` is the left chaining value, followed by the right one. */
export function hashParent(key: Uint8Array, children: Uint8Array, isRoot: boolean): Uint8Array {
  return compressBlock(key, children, 0, PARENT | (isRoot ? ROOT : 0));
}

function compressBlock(
  chainingValue: Uint8Array,
  block: Uint8Array,
  counter: number,
  flags: number,
): Uint8Array {
  const parameters = [counter, 0, BLOCK_LENGTH, flags | KEYED_HASH];
  const state = Int32Array.from([...decodeWords(chainingValue), ...INITIAL_WORDS, ...parameters]);
  const getWord = (index: number) => state[index] ?? 0;
  const mixWords = (sum: number, addend: number, rotated: number, bitCount: number) => {
    state[sum] = getWord(sum) + addend;
    const word = getWord(rotated) ^ getWord(sum);
    state[rotated] = (word >>> bitCount) | (word << (32 - bitCount));
  };
  let message = decodeWords(block);
  for (let round = 0; round < 7; round++) {
    MIXES.forEach(([a, b, c, d], index) => {
      mixWords(a, getWord(b) + (message[2 * index] ?? 0), d, 16);
      mixWords(c, getWord(d), b, 12);
      mixWords(a, getWord(b) + (message[2 * index + 1] ?? 0), d, 8);
      mixWords(c, getWord(d), b, 7);
    });
    message = MESSAGE_PERMUTATION.map((index) => message[index] ?? 0);
  }
  const output = new DataView(new ArrayBuffer(32));
  for (let index = 0; index < 8; index++) {
    output.setInt32(4 * index, getWord(index) ^ getWord(index + 8), true);
  }
  return new Uint8Array(output.buffer);
}

function decodeWords(bytes: Uint8Array): number[] {
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  return Array.from({ length: bytes.length / 4 }, (_, index) => view.getInt32(4 * index, true));
}
