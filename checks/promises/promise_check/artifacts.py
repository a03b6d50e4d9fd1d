"""Certificates and equivocation proofs, from docs/protocol.md, with arkworks in place of blst."""

import secrets
import struct
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

from .network import Network

VOTE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
CERTIFICATE_FILE, INVALID_ENCODING_FILE, EQUIVOCATION_FILE, RANGE_PROOF_FILE = range(4)
BLOB_SUBJECT, STATE_SUBJECT, INVALID_ENCODING_SUBJECT = range(3)
SUBJECT_LENGTHS = {BLOB_SUBJECT: 65, STATE_SUBJECT: 137, INVALID_ENCODING_SUBJECT: 97}


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text)) + text.encode()


def hash_value(domain: str, value: bytes) -> bytes:
    return blake3(encode_string(domain) + value).digest()


def compute_network_id(network: Network) -> bytes:
    retention = network.retention_ms
    keys = zip(network.identity_keys, network.vote_keys, strict=True)
    parts = [
        network.admin_key,
        struct.pack("<QQ", network.max_blob_bytes, network.vote_window_ms),
        struct.pack("<Q", network.clock_allowance_ms),
        b"\0" if retention is None else struct.pack("<BQ", 1, retention),
        struct.pack("<I", network.validator_count),
        *(identity_key + vote_key for identity_key, vote_key in keys),
    ]
    return hash_value("certda/v1/network", b"".join(parts))


@dataclass(frozen=True, slots=True)
class Certificate:
    """`signers` has bit i set for validator i. Hashes and ids are returned in hex."""

    subject: bytes
    timestamp_ms: int
    signers: int
    signature: bytes

    @property
    def is_state(self) -> bool:
        return self.subject[0] == STATE_SUBJECT

    @property
    def app_id(self) -> str:
        return self.subject[1:33].hex()

    @property
    def sequence(self) -> int:
        return int.from_bytes(self.subject[33:41], "little") if self.is_state else -1

    @property
    def previous_header_hash(self) -> str:
        return self.subject[41:73].hex()

    @property
    def blob_id(self) -> str:
        return (self.subject[73:105] if self.is_state else self.subject[33:65]).hex()

    @property
    def state_root(self) -> str:
        return self.subject[105:137].hex()

    @property
    def subject_hash(self) -> str:
        return hash_value("certda/v1/subject", self.subject).hex()


class Verifier:
    """Every method that parses or verifies raises `ValueError` for invalid input."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.network_id = compute_network_id(network)
        self._vote_keys = [G2Point.from_compressed_bytes(key) for key in network.vote_keys]

    def split_file(self, artifact: str) -> tuple[int, bytes]:
        """Returns the file kind and the body."""
        content = bytes.fromhex(artifact)
        if len(content) < 41 or content[:39] != b"certda\x01" + self.network_id:
            raise ValueError(f"file header {content[:40].hex()} is not of this network")
        return content[39], content[40:]

    def parse_certificate(self, artifact: str) -> Certificate:
        """Checks everything except the signature."""
        file_kind, body = self.split_file(artifact)
        if file_kind != CERTIFICATE_FILE:
            raise ValueError(f"file kind {file_kind} is not a certificate")
        return self.parse_certificate_body(body)

    def split_range_proof(self, artifact: str) -> tuple[Certificate, bytes]:
        """Returns the certificate, whose signature is not checked, and the opening."""
        file_kind, body = self.split_file(artifact)
        if file_kind != RANGE_PROOF_FILE:
            raise ValueError(f"file kind {file_kind} is not a range proof")
        if body[0] == INVALID_ENCODING_SUBJECT:
            raise ValueError("the subject of a range proof is an invalid encoding")
        length = self._get_certificate_length(body)
        return self.parse_certificate_body(body[:length]), body[length:]

    def _get_certificate_length(self, body: bytes) -> int:
        if not body or body[0] not in SUBJECT_LENGTHS:
            raise ValueError(f"subject kind {body[:1].hex()!r} is unknown")
        return SUBJECT_LENGTHS[body[0]] + 12 + (self.network.validator_count + 7) // 8 + 48

    def parse_certificate_body(self, body: bytes) -> Certificate:
        if len(body) != self._get_certificate_length(body):
            raise ValueError(f"certificate length {len(body)} is wrong")
        count = self.network.validator_count
        subject_length, bitmap_length = SUBJECT_LENGTHS[body[0]], (count + 7) // 8
        timestamp_ms, stated_length = struct.unpack_from("<QI", body, subject_length)
        signers = int.from_bytes(body[subject_length + 12 : -48], "little")
        if stated_length != bitmap_length or signers >> count:
            raise ValueError(f"bitmap {signers:#x} of length {stated_length} is malformed")
        if signers.bit_count() < count - self.network.fault_bound:
            raise ValueError(f"signer count {signers.bit_count()} is below the quorum")
        return Certificate(body[:subject_length], timestamp_ms, signers, body[-48:])

    def encode_message(self, domain: str, subject: bytes, timestamp_ms: int) -> bytes:
        subject_hash = hash_value("certda/v1/subject", subject)
        fields = struct.pack("<QB32sQ", 0, subject[0], subject_hash, timestamp_ms)
        return encode_string(domain) + self.network_id + fields

    def find_invalid_signatures(self, certificates: Sequence[Certificate]) -> list[Certificate]:
        with suppress(ValueError):
            self._verify_batch(certificates)
            return []
        if len(certificates) == 1:
            return list(certificates)
        middle = len(certificates) // 2
        halves = certificates[:middle], certificates[middle:]
        return [invalid for half in halves for invalid in self.find_invalid_signatures(half)]

    def _verify_batch(self, certificates: Sequence[Certificate]) -> None:
        """Checks a random linear combination, with one pairing for each validator's key."""
        signature_sum = message_sum = G1Point.identity()
        unsigned_sums = [G1Point.identity()] * len(self._vote_keys)
        for certificate in certificates:
            signature = G1Point.from_compressed_bytes(certificate.signature)
            is_canonical = signature.to_compressed_bytes() == certificate.signature
            if not is_canonical or signature == G1Point.identity():
                raise ValueError(f"signature {certificate.signature.hex()} is an invalid point")
            message = self.encode_message(
                "certda/v1/vote", certificate.subject, certificate.timestamp_ms
            )
            weight = Scalar(secrets.randbits(64) | 1)
            point = G1Point.hash_to_curve(message, VOTE_TAG) * weight
            signature_sum += signature * weight
            message_sum += point
            for index in range(len(unsigned_sums)):
                if not certificate.signers >> index & 1:
                    unsigned_sums[index] += point
        points = [message_sum - unsigned_sum for unsigned_sum in unsigned_sums]
        if not GT.pairing_check([-signature_sum, *points], [G2Point(), *self._vote_keys]):
            raise ValueError("the pairing check failed")

    def verify_equivocation(self, body: bytes) -> None:
        first, second = body[:208], body[208:]
        if len(second) != 208 or first[:40] != second[:40] or first[:136] == second[:136]:
            raise ValueError("the proof does not hold two headers for one app and sequence")
        for signed_header in first, second:
            subject = bytes([STATE_SUBJECT]) + signed_header[:136]
            timestamp_ms = int.from_bytes(signed_header[136:144], "little")
            message = self.encode_message("certda/v1/proposal", subject, timestamp_ms)
            try:
                Ed25519PublicKey.from_public_bytes(first[:32]).verify(signed_header[144:], message)
            except InvalidSignature as error:
                raise ValueError(f"signature {signed_header[144:].hex()} is invalid") from error
