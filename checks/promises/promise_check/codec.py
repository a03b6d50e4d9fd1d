"""Blob ids, fragments and invalid encoding proofs, from docs/encoding.md, by interpolation."""

import struct
from dataclasses import dataclass
from functools import cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from .encoding import hash_value

Symbols = NDArray[np.int64]

CANTOR_BASIS = "0001 ACCA 3C0E 163E C582 ED2E 914C 4012 6C98 10D8 6A72 B900 FDB8 FB34 FF38 991E"
GROUP_ORDER = 65535
NODE_KEY = b"certda/merkle-tree/internal-node"


@cache
def build_tables() -> tuple[Symbols, Symbols]:
    """Returns logarithms and powers. The logarithm of 0 indexes a run of zero powers."""
    polynomials = [0]
    for element in CANTOR_BASIS.split():
        polynomials += [polynomial ^ int(element, 16) for polynomial in polynomials]
    values = {polynomial: value for value, polynomial in enumerate(polynomials)}
    cycle, polynomial = [], 1
    for _ in range(GROUP_ORDER):
        cycle.append(values[polynomial])
        polynomial = polynomial << 1 ^ (0x1002D if polynomial & 0x8000 else 0)
    logarithms = np.full(GROUP_ORDER + 1, 2 * GROUP_ORDER, dtype=np.int64)
    logarithms[cycle] = np.arange(GROUP_ORDER)
    return logarithms, np.array(cycle * 2 + [0] * GROUP_ORDER, dtype=np.int64)


def get_leaf_key(index: int) -> bytes:
    return b"certda/merkle-tree/leaf/index=" + struct.pack("<H", index)


def get_extended_length(fragment_length: int) -> int:
    """Returns the length of a leaf's input, with its zero extension."""
    tail = fragment_length % 16384
    return fragment_length + (16384 - tail if tail > 4096 else 0)


@dataclass(frozen=True)
class Fragment:
    blob_id: str
    index: int
    data: bytes


class Codec:
    def __init__(self, validator_count: int) -> None:
        self._total_count = validator_count
        self._data_count = validator_count - 2 * ((validator_count - 1) // 3)
        self._padded_count = 1 << (self._data_count - 1).bit_length()
        self.depth = (validator_count - 1).bit_length()

    def _get_point(self, index: int) -> int:
        return index if index < self._data_count else index - self._data_count + self._padded_count

    def get_fragment_length(self, size: int) -> int:
        return 64 * max(1, -(-size // (64 * self._data_count)))

    def _interpolate_fragments(self, known: dict[int, bytes], count: int) -> list[bytes]:
        """Returns the first `count` fragments of the codeword through the `known` ones."""
        logarithms, powers = build_tables()
        points = np.array(
            [*map(self._get_point, known), *range(self._data_count, self._padded_count)]
        )
        blocks = np.frombuffer(b"".join(known.values()), np.uint8).reshape(len(known), -1, 2, 32)
        symbol_logarithms = logarithms[blocks[:, :, 0] + 256 * blocks[:, :, 1].astype(np.int64)]
        # The diagonal adds the logarithm of 0, which is a multiple of the group order.
        denominators = logarithms[points[:, None] ^ points].sum(axis=1)
        fragments = []
        for index in range(count):
            if index in known:
                fragments.append(known[index])
                continue
            differences = logarithms[self._get_point(index) ^ points]
            weights = (differences.sum() - differences - denominators)[: len(known)] % GROUP_ORDER
            symbols = np.bitwise_xor.reduce(powers[symbol_logarithms + weights[:, None, None]])
            fragments.append(np.hstack([symbols & 255, symbols >> 8]).astype(np.uint8).tobytes())
        return fragments

    @staticmethod
    def _hash_leaf(index: int, data: bytes) -> bytes:
        data = data.ljust(get_extended_length(len(data)), b"\0")
        return blake3(data, key=get_leaf_key(index)).digest()

    def _compute_root(self, blob: bytes) -> bytes:
        length = self.get_fragment_length(len(blob))
        data = {
            index: blob[index * length : (index + 1) * length].ljust(length, b"\0")
            for index in range(self._data_count)
        }
        fragments = self._interpolate_fragments(data, self._total_count)
        level = [self._hash_leaf(index, fragment) for index, fragment in enumerate(fragments)]
        level += [bytes(32)] * (2**self.depth - len(level))
        while len(level) > 1:
            pairs = zip(level[::2], level[1::2], strict=True)
            level = [blake3(left + right, key=NODE_KEY).digest() for left, right in pairs]
        return level[0]

    def hash_header(self, header: bytes) -> str:
        parameters = struct.pack("<HHH", 1, self._total_count, self._data_count)
        return hash_value("certda/v1/blob-id", parameters + header).hex()

    def compute_blob_id(self, app_id: str, blob: bytes) -> str:
        size = struct.pack("<Q", len(blob))
        return self.hash_header(bytes.fromhex(app_id) + size + self._compute_root(blob))

    def get_fragment_index(self, blob_id: str, validator_index: int) -> int:
        rotation = int.from_bytes(bytes.fromhex(blob_id)[:4], "little")
        return (validator_index + rotation) % self._total_count

    def _get_encoded_fragment_length(self, size: int) -> int:
        return 82 + 32 * self.depth + self.get_fragment_length(size)

    def verify_fragment(self, body: bytes) -> Fragment:
        """Raises `ValueError` unless `body` is one fragment with a valid Merkle path."""
        size, root = int.from_bytes(body[32:40], "little"), body[40:72]
        if len(body) != self._get_encoded_fragment_length(size):
            raise ValueError(f"fragment length {len(body)} does not match blob size {size}")
        length = self.get_fragment_length(size)
        layout = f"<72sHI{32 * self.depth}sI{length}s"
        header, index, depth, path, data_length, data = struct.unpack(layout, body)
        node = self._hash_leaf(index, data)
        for level in range(self.depth):
            sibling = path[32 * level : 32 * level + 32]
            pair = sibling + node if index >> level & 1 else node + sibling
            node = blake3(pair, key=NODE_KEY).digest()
        if (depth, data_length, node) != (self.depth, length, root):
            raise ValueError(f"fragment {index} does not belong to root {root.hex()}")
        return Fragment(self.hash_header(header), index, data)

    def verify_proof(self, body: bytes) -> str:
        """Returns the id of the blob that `body` proves invalid, or raises `ValueError`."""
        header = body[4:76]
        size, root = int.from_bytes(header[32:40], "little"), header[40:]
        blob_id, stride = self.hash_header(header), self._get_encoded_fragment_length(size)
        count = self._data_count
        if len(body) != 4 + count * stride or body[:4] != struct.pack("<I", count):
            raise ValueError(f"proof length {len(body)} is not that of {count} fragments")
        known = {}
        for offset in range(4, len(body), stride):
            fragment = self.verify_fragment(body[offset : offset + stride])
            if fragment.blob_id != blob_id:
                raise ValueError(f"fragment {fragment.index} does not belong to blob {blob_id}")
            if fragment.index in known or fragment.index >= self._total_count:
                raise ValueError(f"fragment index {fragment.index} is repeated or out of range")
            known[fragment.index] = fragment.data
        if self._compute_root(b"".join(self._interpolate_fragments(known, count))[:size]) == root:
            raise ValueError(f"root {root.hex()} is a valid encoding")
        return blob_id
