"""Loopback relays to the validators, which let a gateway's requests reach only some of them."""

import socket
import threading
from collections.abc import Container, Sequence
from contextlib import suppress

BUFFER_BYTES = 65536
CONNECT_TIMEOUT_SECONDS = 3


class Relay:
    """`addresses[i]` forwards to validator i. Data for one outside `reachable_indexes` is dropped,
    once its connection has made `permitted_round_trips` while it was outside.

    A connection that has lost data is unusable, so its client must exit before the filter ends.
    """

    def __init__(self, validator_addresses: Sequence[str]) -> None:
        self.reachable_indexes: Container[int] = range(len(validator_addresses))
        self.permitted_round_trips = 0
        self.addresses = []
        for index, address in enumerate(validator_addresses):
            listener = socket.create_server(("127.0.0.1", 0))
            self.addresses.append(f"127.0.0.1:{listener.getsockname()[1]}")
            arguments = listener, index, address
            threading.Thread(target=self._accept_clients, args=arguments, daemon=True).start()

    def _accept_clients(self, listener: socket.socket, index: int, address: str) -> None:
        while True:
            arguments = listener.accept()[0], index, address
            threading.Thread(target=self._relay_client, args=arguments, daemon=True).start()

    def _relay_client(self, client: socket.socket, index: int, address: str) -> None:
        host, _, port = address.rpartition(":")
        with (
            client,
            suppress(OSError),
            socket.create_connection((host, int(port)), CONNECT_TIMEOUT_SECONDS) as server,
        ):
            server.settimeout(None)
            for connection in client, server:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            enable_failure_detection(server)
            turns = [server]
            responses = threading.Thread(
                target=self._copy_stream, args=(server, client, index, turns), daemon=True
            )
            responses.start()
            self._copy_stream(client, server, index, turns)
            responses.join()

    def _copy_stream(
        self,
        source: socket.socket,
        destination: socket.socket,
        index: int,
        turns: list[socket.socket],
    ) -> None:
        """`turns` starts with the server, and gains each change of sender under the filter."""
        with suppress(OSError):
            while data := source.recv(BUFFER_BYTES):
                is_reachable = index in self.reachable_indexes
                if not is_reachable and turns[-1] is not source:
                    turns.append(source)
                if is_reachable or len(turns) // 2 <= self.permitted_round_trips:
                    destination.sendall(data)
        for connection in source, destination:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def enable_failure_detection(connection: socket.socket) -> None:
    """Applies the timeouts of docs/wire.md, since the relay hides a dead link from its client."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in (
        (socket.TCP_KEEPIDLE, 5),
        (socket.TCP_KEEPINTVL, 1),
        (socket.TCP_USER_TIMEOUT, 8000),
    ):
        connection.setsockopt(socket.IPPROTO_TCP, option, value)
