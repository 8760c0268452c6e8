"""What a revoked node, or one with an old secret, can still do."""

import contextlib
import socket

import pytest

from harness import wait_until
from site_support import Site, sign_node_token


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        instance = Site(tmp_path, stack)
        instance.start_nodes()
        yield instance


def connect_as_probe(site, client, server, path):
    """Returns the connection if the probe listener of `server` accepts the key of `path`."""
    host = site.nodes[server]["host"]
    plain = socket.create_connection((host, site.nodes[server]["probe_port"]), timeout=30)
    connection = site.context.wrap_socket(plain, server_hostname=host)
    server_challenge = connection.recv(1024).decode()
    challenge = "WLN2".ljust(len(server_challenge), "0") + path.ljust(128, "\0")
    proof = sign_node_token(site.get_machine_directory(client), path,
                            f"client:{challenge}{server_challenge}")
    connection.sendall((challenge + proof).encode())
    return connection.close() if b"-" in connection.recv(1024) else connection


@pytest.mark.parametrize("server, key_path", [("origin-0", "/node/origin/origin-0"),
                                              ("relay-0", "/node/relay/0/relay-0")])
def test_revoked_relay_cannot_probe(site, server, key_path):
    signature = sign_node_token(site.get_machine_directory(server), key_path,
                                f"probe:{key_path} relay-2")
    path = f"/probe/relay-2.{signature}"
    with connect_as_probe(site, "relay-2", server, path) as connection:
        connection.sendall(b"PUSH_MODE")
        site.run_command("revoke", "relay-2")
        with contextlib.suppress(ConnectionError):
            assert not connection.recv(1)
    for refused_path in (path, "/probe", f"/probe/relay-1.{signature}"):
        assert not connect_as_probe(site, "relay-2", server, refused_path)


def test_rotation_disconnects_a_node_that_has_only_the_old_secret(site):
    with site.processes.pop("relay-2") as old_relay:
        try:
            for _ in range(3):
                site.rotate_secret("cluster-secret")
            wait_until(lambda: site.get_availability().get("relay-2") == "down")
        finally:
            old_relay.terminate()
    site.wait_until_up(["origin-0", "origin-1", "relay-0", "relay-1"])
