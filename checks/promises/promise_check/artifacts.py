"""Certificates and equivocation proofs, from docs/protocol.md, with arkworks in place of blst."""

import secrets
import struct
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

from .amendments import list_committees
from .encoding import VOTE_TAG, decode_signature, decode_signers, encode_string, hash_value
from .network import Network

CERTIFICATE_FILE, INVALID_ENCODING_FILE, EQUIVOCATION_FILE, RANGE_PROOF_FILE = range(4)
BLOB_SUBJECT, STATE_SUBJECT, INVALID_ENCODING_SUBJECT = range(3)
SUBJECT_LENGTHS = {BLOB_SUBJECT: 65, STATE_SUBJECT: 137, INVALID_ENCODING_SUBJECT: 97}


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
    epoch: int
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


def check_file_version(artifact: str, certificate: Certificate) -> Certificate:
    if (version := int(artifact[12:14], 16)) != (2 if certificate.epoch else 1):
        raise ValueError(f"file version {version} is wrong for epoch {certificate.epoch}")
    return certificate


class Verifier:
    """Every method that parses or verifies raises `ValueError` for invalid input."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.network_id = compute_network_id(network)
        self.committees = list_committees(network, self.network_id)
        self._vote_keys = [
            [G2Point.from_compressed_bytes(key) for key in committee.vote_keys]
            for committee in self.committees
        ]

    def split_file(self, artifact: str) -> tuple[int, bytes]:
        """Returns the file kind and the body."""
        content = bytes.fromhex(artifact)
        if len(content) < 41 or content[:39] not in (
            b"certda" + version + self.network_id for version in (b"\1", b"\2")
        ):
            raise ValueError(f"file header {content[:40].hex()} is not of this network")
        return content[39], content[40:]

    def parse_certificate(self, artifact: str) -> Certificate:
        """Checks everything except the signature."""
        file_kind, body = self.split_file(artifact)
        if file_kind != CERTIFICATE_FILE:
            raise ValueError(f"file kind {file_kind} is not a certificate")
        return check_file_version(artifact, self.parse_certificate_body(body))

    def split_range_proof(self, artifact: str) -> tuple[Certificate, bytes]:
        """Returns the certificate, whose signature is not checked, and the opening."""
        file_kind, body = self.split_file(artifact)
        if file_kind != RANGE_PROOF_FILE:
            raise ValueError(f"file kind {file_kind} is not a range proof")
        if body[0] == INVALID_ENCODING_SUBJECT:
            raise ValueError("the subject of a range proof is an invalid encoding")
        length = self._get_certificate_length(body)
        return check_file_version(artifact, self.parse_certificate_body(body[:length])), body[
            length:
        ]

    def _get_certificate_length(self, body: bytes) -> int:
        if not body or body[0] not in SUBJECT_LENGTHS:
            raise ValueError(f"subject kind {body[:1].hex()!r} is unknown")
        return SUBJECT_LENGTHS[body[0]] + 12 + (self.network.validator_count + 7) // 8 + 48

    def parse_certificate_body(self, body: bytes) -> Certificate:
        if len(body) != self._get_certificate_length(body):
            raise ValueError(f"certificate length {len(body)} is wrong")
        subject_length = SUBJECT_LENGTHS[body[0]]
        timestamp_ms, stated_length, epoch = struct.unpack_from("<QHH", body, subject_length)
        bitmap = body[subject_length + 12 : -48]
        if stated_length != len(bitmap):
            raise ValueError(f"the bitmap's length is {stated_length}, expected {len(bitmap)}")
        signers = decode_signers(bitmap, self.network.validator_count)
        if epoch >= len(self.committees):
            raise ValueError(f"the network file has no amendment for epoch {epoch}")
        return Certificate(body[:subject_length], timestamp_ms, epoch, signers, body[-48:])

    def encode_message(
        self, domain: str, subject: bytes, timestamp_ms: int, epoch: int = 0
    ) -> bytes:
        subject_hash = hash_value("certda/v1/subject", subject)
        fields = struct.pack("<QB32sQ", epoch, subject[0], subject_hash, timestamp_ms)
        return encode_string(domain) + self.network_id + fields

    def find_invalid_signatures(self, certificates: Sequence[Certificate]) -> list[Certificate]:
        with suppress(ValueError):
            for epoch in {certificate.epoch for certificate in certificates}:
                self._verify_batch(epoch, [item for item in certificates if item.epoch == epoch])
            return []
        if len(certificates) == 1:
            return list(certificates)
        middle = len(certificates) // 2
        halves = certificates[:middle], certificates[middle:]
        return [invalid for half in halves for invalid in self.find_invalid_signatures(half)]

    def _verify_batch(self, epoch: int, certificates: Sequence[Certificate]) -> None:
        """Checks a random linear combination, with one pairing for each validator's key."""
        signature_sum = message_sum = G1Point.identity()
        unsigned_sums = [G1Point.identity()] * self.network.validator_count
        for certificate in certificates:
            signature = decode_signature(certificate.signature)
            message = self.encode_message(
                "certda/v1/vote", certificate.subject, certificate.timestamp_ms, epoch
            )
            weight = Scalar(secrets.randbits(64) | 1)
            point = G1Point.hash_to_curve(message, VOTE_TAG) * weight
            signature_sum += signature * weight
            message_sum += point
            for index in range(len(unsigned_sums)):
                if not certificate.signers >> index & 1:
                    unsigned_sums[index] += point
        points = [message_sum - unsigned_sum for unsigned_sum in unsigned_sums]
        if not GT.pairing_check([-signature_sum, *points], [G2Point(), *self._vote_keys[epoch]]):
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
