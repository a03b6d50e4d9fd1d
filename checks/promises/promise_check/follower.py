"""Follows `GET /v1/events`, and resumes on the next gateway at random times and after errors."""

import http.client
import itertools
import json
import random
import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass

from .gateway import HTTP_TIMEOUT_SECONDS, Gateway
from .records import Call, CallLog, get_time_ms

RECONNECTION_DELAY_SECONDS = 0.2


@dataclass
class Follower:
    """Logs each connection as `follow`, and each event as `event`. `stream` names the stream.

    An event has its index in the stream as `offset`, and its connection's start as `start_ms`.
    One with the outcome `expired` stands for `size` states.
    """

    stream: str
    query: str
    gateways: Sequence[Gateway]
    connection_ms: range
    log: CallLog
    end_ms: int
    _last_event_id: str = ""
    _event_count: int = 0

    def follow_events(self) -> None:
        for gateway in itertools.cycle(self.gateways):
            if (start_ms := get_time_ms()) >= self.end_ms:
                return
            call = Call("follow", stream=self.stream, start_ms=start_ms, detail=self.query)
            close_ms = min(self.end_ms, start_ms + random.choice(self.connection_ms))
            try:
                call.outcome = self._read_stream(gateway, start_ms, close_ms)
            except (OSError, http.client.HTTPException):
                call.outcome = "connection_error"
            self.log.append_call(call)
            if call.outcome != "ok":
                time.sleep(RECONNECTION_DELAY_SECONDS)

    def _read_stream(self, gateway: Gateway, start_ms: int, close_ms: int) -> str:
        """Returns `ok` if the stream lasted until `close_ms`."""
        headers = {"Last-Event-ID": self._last_event_id} if self._last_event_id else {}
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port, HTTP_TIMEOUT_SECONDS)
        with closing(connection):
            connection.request("GET", f"/v1/events?{self.query}", headers=headers)
            stream_socket, response = connection.sock, connection.getresponse()
            if response.status != 200:
                return str(json.load(response)["error"]["reason"])

            def read_lines() -> Iterator[bytes]:
                while (remaining_ms := close_ms - get_time_ms()) > 0:
                    stream_socket.settimeout(remaining_ms / 1000)
                    if not (line := response.readline()):
                        return
                    yield line
                raise TimeoutError

            try:
                for fields in parse_messages(read_lines()):
                    self._record_message(fields, start_ms)
            except TimeoutError:
                return "ok"
        return "connection_error"

    def _record_message(self, fields: dict[str, str], start_ms: int) -> None:
        self._last_event_id = fields.get("id", self._last_event_id)
        if "data" not in fields:
            return
        data = json.loads(fields["data"])
        call = Call("event", stream=self.stream, app_id=data["app_id"], start_ms=start_ms)
        if fields.get("event") == "expired":
            call.outcome, call.sequence = "expired", data["first_sequence"]
            call.size = data["last_sequence"] + 1 - call.sequence
        else:
            call.sequence, call.size = data["sequence"], 1
            call.state_root, call.artifact = data["state_root"], data["certificate"]
        call.offset = self._event_count
        self._event_count += 1
        self.log.append_call(call)


def parse_messages(lines: Iterator[bytes]) -> Iterator[dict[str, str]]:
    """Yields the fields of each server-sent event that its empty line has completed."""
    fields: dict[str, str] = {}
    for line in lines:
        if line == b"\n":
            yield fields
            fields = {}
        else:
            name, _, value = line.decode().partition(":")
            fields[name] = value.strip()
