"""Runs a gateway process, and records the HTTP requests that are sent to it."""

import http.client
import json
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .records import Call, CallLog, get_time_ms, hash_content

RESTART_DELAY_SECONDS = 2
# Twice the gateway's own timeout, so only a gateway that fails to answer reaches it.
HTTP_TIMEOUT_SECONDS = 60


class Gateway:
    """Restarts the process if it exits unasked. `NAME.pid` lets a fault schedule kill it."""

    def __init__(
        self,
        name: str,
        command: list[str],
        port: int,
        directory: Path,
        log: CallLog,
        prepare_start: Callable[[], None] | None = None,
    ):
        self._command = [*command, "--listen", f"127.0.0.1:{port}"]
        self.port = port
        self._path = directory / name
        self._log = log
        self._prepare_start = prepare_start
        self._stopped_process: subprocess.Popen[bytes] | None = None
        self.start_process()

    def start_process(self) -> None:
        if self._prepare_start:
            self._prepare_start()
        with self._path.with_suffix(".log").open("a") as output:
            self._process = subprocess.Popen(self._command, stdout=output, stderr=output)
        self._path.with_suffix(".pid").write_text(f"{self._process.pid}\n")
        while not self.is_healthy():
            if self._process.poll() is not None:
                raise RuntimeError(f"{self._command} exited with {self._process.returncode}")
            time.sleep(0.05)
        threading.Thread(target=self._supervise_process, args=(self._process,), daemon=True).start()

    def is_healthy(self) -> bool:
        return self._exchange("GET", "/health")[0] == 200

    def _supervise_process(self, process: subprocess.Popen[bytes]) -> None:
        exit_code = process.wait()
        if process is not self._stopped_process:
            call = Call("gateway_restart", start_ms=get_time_ms(), outcome=f"exit_{exit_code}")
            time.sleep(RESTART_DELAY_SECONDS)
            self.start_process()
            self._log.append_call(call)

    def stop_process(self, number: signal.Signals = signal.SIGTERM) -> None:
        self._stopped_process = self._process
        self._process.send_signal(number)
        self._process.wait()

    def _exchange(self, method: str, path: str, body: bytes = b"") -> tuple[int, bytes, str]:
        """Returns the status, the body and the certificate header. Status 0 is no response."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, HTTP_TIMEOUT_SECONDS)
        try:
            connection.request(method, path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read(), response.getheader("Certda-Certificate", "")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode(), ""
        finally:
            connection.close()

    def send_request(self, call: Call, method: str, path: str, body: bytes = b"") -> Call:
        """Fills `call` with the result, and logs it."""
        call.start_ms = get_time_ms()
        status, content, certificate = self._exchange(method, path, body)
        call.end_ms = get_time_ms()
        if status == 0:
            call.outcome, call.detail = "connection_error", content.decode()
        elif status != 200:
            error = json.loads(content)["error"]
            call.outcome = error["reason"]
            if "proof_url" in error:
                call.blob_id = error["proof_url"].split("/")[-2]
            elif status >= 429:
                call.detail = error["message"][:600]
        elif call.operation in ("get_block", "get_blob"):
            call.content_hash, call.artifact = hash_content(content), certificate
        elif call.operation in ("get_proof", "get_range_proof"):
            call.artifact = content.hex()
        elif call.operation in ("synchronize", "contested_synchronize"):
            call.sequence = json.loads(content)["next_sequence"]
        else:
            call.artifact = json.loads(content)["certificate"]
        self._log.append_call(call)
        return call
