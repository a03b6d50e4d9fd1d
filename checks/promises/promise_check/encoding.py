"""The strings, hashes and points of docs/protocol.md."""

import struct

from blake3 import blake3
from py_arkworks_bls12381 import G1Point

VOTE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text)) + text.encode()


def hash_value(domain: str, value: bytes) -> bytes:
    return blake3(encode_string(domain) + value).digest()


def decode_signature(encoded: bytes) -> G1Point:
    signature = G1Point.from_compressed_bytes(encoded)
    if signature.to_compressed_bytes() != encoded or signature == G1Point.identity():
        raise ValueError(f"signature {encoded.hex()} is an invalid point")
    return signature


def decode_signers(bitmap: bytes, validator_count: int) -> int:
    """Returns an integer with bit i set for validator i, if the signers are a quorum."""
    signers = int.from_bytes(bitmap, "little")
    if len(bitmap) != (validator_count + 7) // 8 or signers >> validator_count:
        raise ValueError(f"bitmap {bitmap.hex()} is malformed")
    if signers.bit_count() < validator_count - (validator_count - 1) // 3:
        raise ValueError(f"signer count {signers.bit_count()} is below the quorum")
    return signers
