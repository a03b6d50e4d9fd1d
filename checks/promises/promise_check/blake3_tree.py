"""The inner nodes of BLAKE3's keyed mode, from its specification. The package has only roots."""

import struct

CHUNK_BYTES = 1024
BLOCK_BYTES = 64
CHUNK_START, CHUNK_END, PARENT, ROOT, KEYED_HASH = 1, 2, 4, 8, 16
INITIAL_WORDS = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A)
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
ROUND_COUNT = 7
WORD_MASK = 2**32 - 1


def rotate_right(word: int, bit_count: int) -> int:
    return (word >> bit_count | word << 32 - bit_count) & WORD_MASK


def compress_block(chaining_value: bytes, block: bytes, counter: int, flags: int) -> bytes:
    """`block` has 64 bytes, since every fragment is a multiple of that."""
    state = [*struct.unpack("<8I", chaining_value), *INITIAL_WORDS]
    state += [counter & WORD_MASK, counter >> 32, BLOCK_BYTES, flags | KEYED_HASH]
    words = list(struct.unpack("<16I", block))
    for _ in range(ROUND_COUNT):
        for index, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
            for word, first, second in (words[2 * index], 16, 12), (words[2 * index + 1], 8, 7):
                state[a] = state[a] + state[b] + word & WORD_MASK
                state[d] = rotate_right(state[d] ^ state[a], first)
                state[c] = state[c] + state[d] & WORD_MASK
                state[b] = rotate_right(state[b] ^ state[c], second)
        words = [words[index] for index in PERMUTATION]
    return struct.pack("<8I", *(state[index] ^ state[index + 8] for index in range(8)))


def hash_chunk(key: bytes, chunk: bytes, chunk_index: int, is_root: bool) -> bytes:
    value = key
    for offset in range(0, len(chunk), BLOCK_BYTES):
        flags = CHUNK_START if offset == 0 else 0
        if offset + BLOCK_BYTES == len(chunk):
            flags |= CHUNK_END | ROOT * is_root
        value = compress_block(value, chunk[offset : offset + BLOCK_BYTES], chunk_index, flags)
    return value


def hash_parent(key: bytes, left: bytes, right: bytes, is_root: bool) -> bytes:
    return compress_block(key, left + right, 0, PARENT | ROOT * is_root)
