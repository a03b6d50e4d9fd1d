"""Verifies the certified amendments of docs/formats.md. Invalid input raises `ValueError`."""

import io
import re
import struct
from dataclasses import dataclass
from itertools import pairwise

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from .encoding import VOTE_TAG, decode_signature, decode_signers, encode_string, hash_value
from .network import Network

POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
ED25519_MODULUS = 2**255 - 19
ED25519_D = -121665 * pow(121666, -1, ED25519_MODULUS)


@dataclass(frozen=True)
class Committee:
    """One epoch. `known_keys` has every key that has had a role up to it."""

    epoch: int
    amendment_hash: bytes
    vote_keys: tuple[bytes, ...]
    retention_ms: int | None
    changed_seats: tuple[int, ...]
    known_keys: frozenset[bytes]
    has_new_admin: bool = False


class Decoder(io.BytesIO):
    def read_bytes(self, length: int) -> bytes:
        if len(content := self.read(length)) < length:
            raise ValueError(f"the amendment is truncated at offset {self.tell()}")
        return content

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_option_tag(self) -> bool:
        if (tag := self.read_integer(1)) > 1:
            raise ValueError(f"option tag {tag} is invalid")
        return tag == 1


def list_committees(network: Network, network_id: bytes) -> list[Committee]:
    """Returns the committee of each epoch of the network file, from epoch 0 on."""
    keys = frozenset([network.admin_key, *network.identity_keys, *network.vote_keys])
    committees = [Committee(0, network_id, network.vote_keys, network.retention_ms, (), keys)]
    for certified in network.amendments:
        committees.append(apply_amendment(committees[-1], network_id, certified))
    return committees


def apply_amendment(previous: Committee, network_id: bytes, certified: bytes) -> Committee:
    decoder, count = Decoder(certified), len(previous.vote_keys)
    epoch, previous_hash = decoder.read_integer(2), decoder.read_bytes(32)
    if (epoch, previous_hash) != (previous.epoch + 1, previous.amendment_hash):
        raise ValueError(f"the amendment of epoch {epoch} does not follow epoch {previous.epoch}")
    check_addresses(decoder, count)
    changes = [read_seat_change(decoder, network_id) for _ in range(decoder.read_integer(4))]
    seats = tuple(seat for seat, _, _ in changes)
    if len(seats) > (count - 1) // 3 or any(a >= b for a, b in pairwise([*seats, count])):
        raise ValueError(f"the changed seats {seats} are not at most f ascending indexes")
    new_keys = [key for _, *keys in changes for key in keys]
    if has_new_admin := decoder.read_option_tag():
        new_keys.append(read_admin_change(decoder, network_id))
    known_keys = previous.known_keys.union(new_keys)
    if len(known_keys) != len(previous.known_keys) + len(new_keys):
        raise ValueError(f"a key of epoch {epoch} has had another role")
    retention_ms = decoder.read_integer(8) if decoder.read_option_tag() else None
    if retention_ms == 0 or (retention_ms and previous.retention_ms is None):
        raise ValueError(f"retention_ms {retention_ms} cannot follow {previous.retention_ms}")
    amendment_hash = hash_value("certda/v1/amendment", certified[: decoder.tell()])
    verify_commit(decoder, previous, network_id, amendment_hash)
    vote_keys = list(previous.vote_keys)
    for seat, _, vote_key in changes:
        vote_keys[seat] = vote_key
    return Committee(
        epoch, amendment_hash, tuple(vote_keys), retention_ms, seats, known_keys, has_new_admin
    )


def check_addresses(decoder: Decoder, validator_count: int) -> None:
    count = decoder.read_integer(4)
    entries = [decoder.read_bytes(decoder.read_integer(4)) for _ in range(count)]
    addresses = [entry for entry in entries if entry]
    is_valid = all(re.fullmatch(rb".+:\d+", address) for address in addresses)
    if not (is_valid and count == validator_count and len(set(addresses)) == len(addresses)):
        raise ValueError(f"expected {validator_count} entries, each empty or a distinct host:port")


def read_seat_change(decoder: Decoder, network_id: bytes) -> tuple[int, bytes, bytes]:
    """Returns the seat, the identity key and the vote key."""
    fields = decoder.read_bytes(130)
    seat, identity_key, vote_key = struct.unpack("<H32s96s", fields)
    point = G2Point.from_compressed_bytes(vote_key)
    verify_bls_signature(point, vote_key, POSSESSION_TAG, decoder.read_bytes(48))
    message = encode_string("certda/v1/new-validator") + network_id + fields
    verify_key_signature(identity_key, message, decoder.read_bytes(64))
    return seat, identity_key, vote_key


def read_admin_change(decoder: Decoder, network_id: bytes) -> bytes:
    """Returns the admin key."""
    key = decoder.read_bytes(32)
    message = encode_string("certda/v1/new-admin") + network_id + key
    verify_key_signature(key, message, decoder.read_bytes(64))
    hashes = [decoder.read_bytes(32) for _ in range(decoder.read_integer(4))]
    if hashes != sorted(set(hashes)):
        raise ValueError("kept_grant_hashes is not strictly ascending")
    return key


def verify_commit(
    decoder: Decoder, committee: Committee, network_id: bytes, amendment_hash: bytes
) -> None:
    """The rest of `decoder` must be the certificate of `committee` for `amendment_hash`."""
    statement = decoder.read_bytes(48)
    bitmap_length, epoch = decoder.read_integer(2), decoder.read_integer(2)
    signers = decode_signers(decoder.read_bytes(bitmap_length), len(committee.vote_keys))
    if (epoch, statement[8:40]) != (committee.epoch, amendment_hash):
        raise ValueError(f"the certificate is of epoch {epoch}, for hash {statement[8:40].hex()}")
    key = G2Point.identity()
    for index, vote_key in enumerate(committee.vote_keys):
        if signers >> index & 1:
            key += G2Point.from_compressed_bytes(vote_key)
    message = encode_string("certda/v1/commit") + network_id + struct.pack("<Q", epoch) + statement
    verify_bls_signature(key, message, VOTE_TAG, decoder.read())


def verify_bls_signature(key: G2Point, message: bytes, tag: bytes, signature: bytes) -> None:
    points = [-decode_signature(signature), G1Point.hash_to_curve(message, tag)]
    if not GT.pairing_check(points, [G2Point(), key]):
        raise ValueError(f"signature {signature.hex()} fails the pairing check")


def verify_key_signature(key: bytes, message: bytes, signature: bytes) -> None:
    if has_small_order(key):
        raise ValueError(f"key {key.hex()} has small order")
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature as error:
        raise ValueError(f"key {key.hex()} has not signed its role") from error


def has_small_order(key: bytes) -> bool:
    """y is 1, -1 or 0 for the orders 1, 2 and 4. A point of order 8 has x^2 = -y^2."""
    y = int.from_bytes(key, "little") % 2**255
    return y * (y * y - 1) * (ED25519_D * y**4 + 2 * y * y - 1) % ED25519_MODULUS == 0
