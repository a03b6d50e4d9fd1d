"""Checks the golden vectors with a second implementation of docs/encoding.md, by interpolation.

Run with: pip install blake3 numpy && python check_vectors.py
"""

import json
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy
from blake3 import blake3
from numpy.typing import NDArray

BASIS = [
    0x0001,
    0xACCA,
    0x3C0E,
    0x163E,
    0xC582,
    0xED2E,
    0x914C,
    0x4012,
    0x6C98,
    0x10D8,
    0x6A72,
    0xB900,
    0xFDB8,
    0xFB34,
    0xFF38,
    0x991E,
]
GROUP_ORDER = 65535


def build_tables() -> tuple[NDArray[numpy.int64], NDArray[numpy.int64]]:
    """Returns the exponent and logarithm tables for integers in the Cantor basis."""
    polynomials = [0]
    for element in BASIS:
        polynomials += [polynomial ^ element for polynomial in polynomials]
    integers = {polynomial: integer for integer, polynomial in enumerate(polynomials)}
    exponents, logarithms, power = numpy.zeros(GROUP_ORDER, int), numpy.zeros(65536, int), 1
    for exponent in range(GROUP_ORDER):
        exponents[exponent], logarithms[integers[power]] = integers[power], exponent
        power = (power << 1) ^ (0x1002D if power & 0x8000 else 0)
    return exponents, logarithms


EXP, LOG = build_tables()


def count_data_fragments(n: int) -> int:
    return n - 2 * ((n - 1) // 3)


def interpolate_fragments(k: int, known: dict[int, bytes], indexes: Iterable[int]) -> list[bytes]:
    """Returns the fragments at `indexes`, given `known`, a dict of k fragments by index."""
    coset_size = 1 << (k - 1).bit_length()

    def convert_to_point(index: int) -> int:
        return index if index < k else coset_size + index - k

    points = numpy.array([convert_to_point(index) for index in known] + list(range(k, coset_size)))
    blocks = (
        numpy.frombuffer(b"".join(known.values()), numpy.uint8).reshape(k, -1, 2, 32).astype(int)
    )
    symbols = blocks[:, :, 0] + 256 * blocks[:, :, 1]
    # LOG[0] is 0, so a point's difference with itself drops out of its product.
    denominators = LOG[points[:k, None] ^ points].sum(axis=1)

    def evaluate_fragment(index: int) -> bytes:
        differences = LOG[points ^ convert_to_point(index)]
        weights = differences.sum() - differences[:k] - denominators
        products = EXP[(LOG[symbols] + weights[:, None, None]) % GROUP_ORDER] * (symbols != 0)
        values = numpy.bitwise_xor.reduce(products)
        return numpy.stack([values & 255, values >> 8], axis=1).astype(numpy.uint8).tobytes()

    return [known.get(index) or evaluate_fragment(index) for index in indexes]


def hash_leaf(index: int, data: bytes) -> bytes:
    zeros = bytes(-len(data) % 16384 if len(data) % 16384 > 4096 else 0)
    return blake3(
        data + zeros, key=b"certda/merkle-tree/leaf/index=" + struct.pack("<H", index)
    ).digest()


def hash_node(left: bytes, right: bytes) -> bytes:
    return blake3(left + right, key=b"certda/merkle-tree/internal-node").digest()


def encode_blob(n: int, blob: bytes) -> tuple[list[bytes], bytes, list[bytes]]:
    """Returns the fragments, the Merkle root, and the path of the last fragment."""
    k = count_data_fragments(n)
    length = 64 * max(1, -(-len(blob) // (64 * k)))
    data = {
        index: blob[index * length : (index + 1) * length].ljust(length, b"\0")
        for index in range(k)
    }
    fragments = interpolate_fragments(k, data, range(n))
    level = [hash_leaf(index, fragment) for index, fragment in enumerate(fragments)]
    level += [bytes(32)] * ((1 << (n - 1).bit_length()) - n)
    path: list[bytes] = []
    while len(level) > 1:
        path.append(level[((n - 1) >> len(path)) ^ 1])
        level = [
            hash_node(left, right) for left, right in zip(level[::2], level[1::2], strict=True)
        ]
    return fragments, level[0], path


def compute_blob_id(n: int, app_id: bytes, size: int, root: bytes) -> bytes:
    parameters = struct.pack("<I17sHHH", 17, b"certda/v1/blob-id", 1, n, count_data_fragments(n))
    return blake3(parameters + app_id + struct.pack("<Q", size) + root).digest()


def check_valid_case(app_id: bytes, case: dict[str, Any]) -> None:
    n, size = case["n"], case["size"]
    fragments, root, path = encode_blob(n, blake3(struct.pack("<Q", case["seed"])).digest(size))
    blob_id = compute_blob_id(n, app_id, size, root)
    assert len(fragments[-1]) == case["fragment_length"]
    assert fragments[-1][:64].hex() == case["last_fragment_first_block"]
    assert [node.hex() for node in path] == case["last_fragment_path"]
    assert (root.hex(), blob_id.hex()) == (case["merkle_root"], case["blob_id"])
    assert int.from_bytes(blob_id[:4], "little") % n == case["validator_0_fragment_index"]


def check_invalid_case(case: dict[str, Any]) -> None:
    n, proof = case["n"], bytes.fromhex(case["proof"])
    k, offset, known = count_data_fragments(n), 4, {}
    for _ in range(k):
        app_id, size, root, index, depth = struct.unpack_from("<32sQ32sHI", proof, offset)
        *path, length = struct.unpack_from("<" + "32s" * depth + "I", proof, offset + 78)
        offset += 82 + 32 * depth + length
        known[index] = proof[offset - length : offset]
        node = hash_leaf(index, known[index])
        for level, sibling in enumerate(path):
            node = hash_node(sibling, node) if index >> level & 1 else hash_node(node, sibling)
        assert node == root and compute_blob_id(n, app_id, size, root).hex() == case["blob_id"]
    blob = b"".join(interpolate_fragments(k, known, range(k)))[:size]
    assert encode_blob(n, blob)[1] != root
    assert (
        compute_blob_id(n, app_id, len(proof), encode_blob(n, proof)[1]).hex()
        == case["proof_blob_id"]
    )


def check_vectors() -> None:
    vectors = json.loads(
        (Path(__file__).resolve().parents[2] / "tests/vectors/codec.json").read_text()
    )
    for case in vectors["valid"]:
        check_valid_case(bytes.fromhex(vectors["app_id"]), case)
    for case in vectors["invalid"]:
        check_invalid_case(case)
    print(f"{len(vectors['valid'])} valid and {len(vectors['invalid'])} invalid vectors match")


if __name__ == "__main__":
    check_vectors()
