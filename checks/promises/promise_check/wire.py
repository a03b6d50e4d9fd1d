"""Asks single validators for their fragments, over the protocol of docs/wire.md.

Python's `ssl` module cannot accept a raw public key, so `openssl s_client` makes the connection.
It does not pin the key, because a fragment proves its own index, and thus its validator.
"""

import struct
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field, replace

from .records import Call, CallLog, get_time_ms

# The payload's length, the request id, the flags, the class, the app index and the epoch.
REQUEST_HEADER = struct.Struct("<IQBBHI")
RESPONSE_HEADER = struct.Struct("<IQH")
READ_CLASS = 3
HEARTBEAT_REQUEST_ID = 2**64 - 1
# The message's tag, and a list of one item: `GetFragments` and `Fragments` both have tag 3.
MESSAGE_PREFIX = struct.pack("<BI", 3, 1)
FRAGMENT_PREFIX = MESSAGE_PREFIX + b"\0"
INVALID_ENCODING_PREFIX = MESSAGE_PREFIX + b"\1"
# `Refused`, `WrongEpoch`. The request's epoch and the validator's follow, as `u32`.
WRONG_EPOCH_PREFIX = bytes([1, 26])
# In a certificate, after the subject's kind, the app id and the invalid blob's id.
PROOF_BLOB_ID_RANGE = slice(65, 97)
MAX_RESPONSE_BYTES = 2**24
# A validator may refuse reads beyond 64 on one connection.
MAX_REQUEST_COUNT = 64
CONNECTION_TIMEOUT_SECONDS = 10
RAW_PUBLIC_KEY_OPTION = "-enable_server_rpk"


def verify_openssl_version(openssl: str) -> None:
    result = subprocess.run([openssl, "s_client", "-help"], capture_output=True, text=True)
    if RAW_PUBLIC_KEY_OPTION not in result.stdout + result.stderr:
        raise ValueError(f"{openssl} lacks {RAW_PUBLIC_KEY_OPTION}: expected OpenSSL 3.2 or later")


def encode_read_header(request_id: int, payload_bytes: int, epoch: int) -> bytes:
    return REQUEST_HEADER.pack(payload_bytes, request_id, 0, READ_CLASS, 0, epoch)


@dataclass
class FragmentClient:
    openssl: str
    network_id: str
    addresses: Sequence[str]
    log: CallLog
    # By address, the epoch that its validator has stated last.
    _epochs: dict[str, int] = field(default_factory=dict)

    def record_fragments(
        self, operation: str, blob_ids: list[str], indexes: Sequence[int] = ()
    ) -> None:
        """Asks validators for each blob, and then for each proof that a response names.

        Without `indexes` it asks all. All calls of one such round have the same `scheduled_ms`.
        """
        template = Call(operation, scheduled_ms=get_time_ms())
        calls = [
            replace(template, validator_index=index)
            for index in indexes or range(len(self.addresses))
        ]
        proof_blob_ids = {
            payload.removeprefix(INVALID_ENCODING_PREFIX)[PROOF_BLOB_ID_RANGE].hex()
            for payload in self._query_validators(calls, blob_ids)
            if payload.startswith(INVALID_ENCODING_PREFIX)
        }
        self._query_validators(calls, [item for item in proof_blob_ids if len(item) == 64])

    def _query_validators(self, calls: list[Call], blob_ids: list[str]) -> list[bytes]:
        with ThreadPoolExecutor(len(calls)) as pool:
            results = pool.map(lambda call: self._query_validator(call, blob_ids), calls)
            return [payload for payloads in results for payload in payloads]

    def _query_validator(self, template: Call, blob_ids: list[str]) -> list[bytes]:
        """Logs a copy of `template` for each blob, with the response's payload as `detail`."""
        start_ms, address = get_time_ms(), self.addresses[template.validator_index]
        payloads: dict[int, bytes] = {}
        for offset in range(0, len(blob_ids), MAX_REQUEST_COUNT):
            responses = self._request_fragments(
                address, blob_ids[offset : offset + MAX_REQUEST_COUNT]
            )
            payloads |= {offset + index: payload for index, payload in responses.items()}
        for request_id, blob_id in enumerate(blob_ids):
            call = replace(template, blob_id=blob_id, start_ms=start_ms)
            call.detail = payloads.get(request_id, b"").hex()
            call.outcome = "ok" if call.detail else "connection_error"
            self.log.append_call(call)
        return list(payloads.values())

    def _request_fragments(self, address: str, blob_ids: list[str]) -> dict[int, bytes]:
        """Repeats the requests once, in the validator's epoch, if it refuses the last known one."""
        payloads = self._send_requests(address, blob_ids)
        for payload in payloads.values():
            if payload.startswith(WRONG_EPOCH_PREFIX):
                self._epochs[address] = int.from_bytes(payload[-4:], "little")
                return self._send_requests(address, blob_ids)
        return payloads

    def _send_requests(self, address: str, blob_ids: list[str]) -> dict[int, bytes]:
        """Returns the payloads that arrive before the timeout, by their index in `blob_ids`."""
        command = ["timeout", str(CONNECTION_TIMEOUT_SECONDS), self.openssl, "s_client", "-brief"]
        command += ["-nocommands", RAW_PUBLIC_KEY_OPTION, "-connect", address]
        command += ["-alpn", f"certda/4/{self.network_id}"]
        payloads: dict[int, bytes] = {}
        with (
            suppress(BrokenPipeError, struct.error),
            subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
            ) as process,
        ):
            assert process.stdin and process.stdout
            for request_id, blob_id in enumerate(blob_ids):
                request = MESSAGE_PREFIX + bytes.fromhex(blob_id)
                header = encode_read_header(request_id, len(request), self._epochs.get(address, 0))
                process.stdin.write(header + request)
            # Closing the input would end `s_client` before the responses arrive.
            process.stdin.flush()
            while len(payloads) < len(blob_ids):
                header = process.stdout.read(RESPONSE_HEADER.size)
                length, request_id, _ = RESPONSE_HEADER.unpack(header)
                payload = process.stdout.read(min(length, MAX_RESPONSE_BYTES))
                if request_id != HEARTBEAT_REQUEST_ID:
                    payloads[request_id] = payload
        return payloads
