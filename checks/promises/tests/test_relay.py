"""The relay in front of servers on loopback that the test owns."""

import socket

from promise_check.relay import Relay


def test_forwards_only_to_reachable_validators() -> None:
    servers = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
    relay = Relay([f"127.0.0.1:{server.getsockname()[1]}" for server in servers])
    relay.reachable_indexes = [1]
    received = []
    for server, address in zip(servers, relay.addresses, strict=True):
        with socket.create_connection(("127.0.0.1", int(address.rpartition(":")[2]))) as client:
            client.sendall(b"request")
        with server, server.accept()[0] as connection, connection.makefile("rb") as stream:
            received.append(stream.read())
    assert received == [b"", b"request"]


def test_drops_data_after_the_permitted_round_trips() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        relay = Relay([f"127.0.0.1:{server.getsockname()[1]}"])
        relay.reachable_indexes, relay.permitted_round_trips = [], 2
        client = socket.create_connection(("127.0.0.1", int(relay.addresses[0].rpartition(":")[2])))
        with server.accept()[0] as connection:
            with client:
                for _ in range(2):
                    for sender, receiver in (client, connection), (connection, client):
                        sender.sendall(b"1")
                        assert receiver.recv(1) == b"1"
                client.sendall(b"2")
            assert connection.recv(1) == b""
