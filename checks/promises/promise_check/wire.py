"""Asks single validators for their fragments, over the protocol of docs/wire.md.

Python's `ssl` module cannot accept a raw public key, so `openssl s_client` makes the connection.
It does not pin the key, because a fragment proves its own index, and thus its validator.
"""

import struct
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

from .records import Call, CallLog, get_time_ms

FRAME_HEADER = struct.Struct("<IQB")
# The message's tag, and a list of one item: `GetFragments` and `Fragments` both have tag 3.
MESSAGE_PREFIX = struct.pack("<BI", 3, 1)
FRAGMENT_PREFIX = MESSAGE_PREFIX + b"\0"
INVALID_ENCODING_PREFIX = MESSAGE_PREFIX + b"\1"
# In a certificate, after the subject's kind, the app id and the invalid blob's id.
PROOF_BLOB_ID_RANGE = slice(65, 97)
MAX_RESPONSE_BYTES = 2**24
CONNECTION_TIMEOUT_SECONDS = 10
RAW_PUBLIC_KEY_OPTION = "-enable_server_rpk"


def verify_openssl_version(openssl: str) -> None:
    result = subprocess.run([openssl, "s_client", "-help"], capture_output=True, text=True)
    if RAW_PUBLIC_KEY_OPTION not in result.stdout + result.stderr:
        raise ValueError(f"{openssl} lacks {RAW_PUBLIC_KEY_OPTION}: expected OpenSSL 3.2 or later")


@dataclass
class FragmentClient:
    openssl: str
    network_id: str
    addresses: Sequence[str]
    log: CallLog

    def record_fragments(self, blob_ids: list[str]) -> None:
        """Asks every validator for each blob, and then for each proof that a response names."""
        proof_blob_ids = {
            payload.removeprefix(INVALID_ENCODING_PREFIX)[PROOF_BLOB_ID_RANGE].hex()
            for payload in self._query_validators(blob_ids)
            if payload.startswith(INVALID_ENCODING_PREFIX)
        }
        self._query_validators([blob_id for blob_id in proof_blob_ids if len(blob_id) == 64])

    def _query_validators(self, blob_ids: list[str]) -> list[bytes]:
        indexes = range(len(self.addresses))
        with ThreadPoolExecutor(len(indexes)) as pool:
            results = pool.map(lambda index: self._query_validator(index, blob_ids), indexes)
            return [payload for payloads in results for payload in payloads]

    def _query_validator(self, index: int, blob_ids: list[str]) -> list[bytes]:
        """Logs a `get_fragment` call for each blob, with the response's payload as `detail`."""
        start_ms = get_time_ms()
        payloads = self._send_requests(self.addresses[index], blob_ids) if blob_ids else {}
        for request_id, blob_id in enumerate(blob_ids):
            call = Call("get_fragment", blob_id=blob_id, validator_index=index, start_ms=start_ms)
            call.detail = payloads.get(request_id, b"").hex()
            call.outcome = "ok" if call.detail else "connection_error"
            self.log.append_call(call)
        return list(payloads.values())

    def _send_requests(self, address: str, blob_ids: list[str]) -> dict[int, bytes]:
        """Returns the payloads that arrive before the timeout, by their index in `blob_ids`."""
        command = ["timeout", str(CONNECTION_TIMEOUT_SECONDS), self.openssl, "s_client", "-brief"]
        command += ["-nocommands", RAW_PUBLIC_KEY_OPTION, "-connect", address]
        command += ["-alpn", f"certda/2/{self.network_id}"]
        payloads = {}
        with (
            suppress(BrokenPipeError, struct.error),
            subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
            ) as process,
        ):
            assert process.stdin and process.stdout
            for request_id, blob_id in enumerate(blob_ids):
                request = MESSAGE_PREFIX + bytes.fromhex(blob_id)
                process.stdin.write(FRAME_HEADER.pack(len(request), request_id, 0) + request)
            # Closing the input would end `s_client` before the responses arrive.
            process.stdin.flush()
            for _ in blob_ids:
                length, request_id, _ = FRAME_HEADER.unpack(process.stdout.read(FRAME_HEADER.size))
                payloads[request_id] = process.stdout.read(min(length, MAX_RESPONSE_BYTES))
        return payloads
