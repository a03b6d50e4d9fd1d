"""Verifies the openings of docs/range-proofs.md, and checks a record's range proofs."""

import io
import struct
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial

from blake3 import blake3

from .blake3_tree import CHUNK_BYTES, hash_chunk, hash_parent
from .codec import NODE_KEY, Codec, get_extended_length, get_leaf_key
from .history import History, Violation
from .records import Call, hash_content

MAX_RANGE_BYTES = 2**20


@dataclass(frozen=True)
class ProvenRange:
    blob_id: str
    offset: int
    content: bytes


def read_exactly(stream: io.BytesIO, size: int) -> bytes:
    if len(content := stream.read(size)) != size:
        raise ValueError(f"expected {size} more bytes of the opening, found {len(content)}")
    return content


def read_list(stream: io.BytesIO, item_size: int) -> io.BytesIO:
    count = int.from_bytes(read_exactly(stream, 4), "little")
    return io.BytesIO(read_exactly(stream, count * item_size))


class Opening:
    """One walk of the tree consumes the siblings and the data. Invalid input is a `ValueError`."""

    def __init__(self, validator_count: int, body: bytes) -> None:
        stream = io.BytesIO(body)
        self._codec = Codec(validator_count)
        self._header = read_exactly(stream, 72)
        self._offset, length = struct.unpack("<QQ", read_exactly(stream, 16))
        self._siblings, self._data = read_list(stream, 32), read_list(stream, 1)
        self._size = int.from_bytes(self._header[32:40], "little")
        self._end = self._offset + length
        if stream.read():
            raise ValueError("the opening has trailing bytes")
        if not 1 <= length <= MAX_RANGE_BYTES or self._end > self._size:
            raise ValueError(f"the range {self._offset}..{self._end} of {self._size} is invalid")
        self._fragment_length = self._codec.get_fragment_length(self._size)
        self._content = bytearray()

    def verify_range(self) -> ProvenRange:
        root = self._hash_fragments(0, 2**self._codec.depth)
        if self._siblings.read() or self._data.read():
            raise ValueError("the opening has unused siblings or data")
        if root != self._header[40:]:
            raise ValueError(f"the opening has the root {root.hex()}, which is not the header's")
        blob_id = self._codec.hash_header(self._header)
        return ProvenRange(blob_id, self._offset, bytes(self._content))

    def _overlaps_range(self, start: int, end: int) -> bool:
        return max(start, self._offset) < min(end, self._end)

    def _hash_fragments(self, start: int, end: int) -> bytes:
        if not self._overlaps_range(start * self._fragment_length, end * self._fragment_length):
            return read_exactly(self._siblings, 32)
        if end - start == 1:
            return self._hash_bytes(start, 0, get_extended_length(self._fragment_length), True)
        middle = (start + end) // 2
        children = self._hash_fragments(start, middle) + self._hash_fragments(middle, end)
        return blake3(children, key=NODE_KEY).digest()

    def _hash_bytes(self, index: int, start: int, end: int, is_root: bool = False) -> bytes:
        """`start` and `end` are offsets in the zero-extended fragment `index`."""
        blob_start = index * self._fragment_length + start
        blob_end = index * self._fragment_length + min(end, self._fragment_length)
        if not self._overlaps_range(blob_start, blob_end):
            return read_exactly(self._siblings, 32)
        key = get_leaf_key(index)
        if end - start <= CHUNK_BYTES:
            data = read_exactly(self._data, min(blob_end, self._size) - blob_start)
            self._content += data[max(0, self._offset - blob_start) : self._end - blob_start]
            return hash_chunk(key, data.ljust(end - start, b"\0"), start // CHUNK_BYTES, is_root)
        middle = start + (1 << (end - start - 1).bit_length() - 1)
        left, right = self._hash_bytes(index, start, middle), self._hash_bytes(index, middle, end)
        return hash_parent(key, left, right, is_root)


def find_proof_error(validator_count: int, call: Call, blob_id: str, opening: bytes) -> str:
    try:
        proven = Opening(validator_count, opening).verify_range()
    except ValueError as error:
        return str(error)
    if proven.blob_id != blob_id:
        return f"the opening is of blob {proven.blob_id}, and the certificate of {blob_id}"
    if (proven.offset, len(proven.content)) != (call.offset, call.size):
        return f"the proof has offset {proven.offset} and length {len(proven.content)}"
    if hash_content(proven.content) != call.content_hash:
        return "the proven bytes were not posted, or are of an invalid encoding"
    return ""


def check_range_proofs(history: History) -> Iterator[Violation]:
    """A proof verifies, and shows the posted bytes. `check_certificates` has its certificate.

    A call has no `content_hash` if a read has found its block to be an invalid encoding.
    """
    calls = history.get_calls("get_range_proof")
    for call in calls:
        if call.outcome == "invalid_encoding" and call.content_hash:
            yield Violation("an honest block is reported as an invalid encoding", call)
    proofs = list(filter(history.get_certificate, calls))
    blob_ids = [history.certificates[call.artifact].blob_id for call in proofs]
    openings = [history.verifier.split_range_proof(call.artifact)[1] for call in proofs]
    find_error = partial(find_proof_error, history.network.validator_count)
    with ProcessPoolExecutor() as pool:
        errors = pool.map(find_error, proofs, blob_ids, openings, chunksize=50)
        yield from (
            Violation(error, call) for call, error in zip(proofs, errors, strict=True) if error
        )
