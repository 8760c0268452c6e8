"""Known bugs of revocations, rotations, takedowns, the list of titles and the status history."""

import contextlib
import http.client
import shutil
import socket
from urllib.request import urlopen

import pytest

from api_support import CATALOG, PLAY, admit_stream, list_events, write_trace
from harness import wait_until
from site_support import Site, sign_node_token


class KnownBug(Exception):
    """Separates the expected failure from a failure of the test's preparation."""


def require_correct(condition):
    if not condition:
        raise KnownBug()


def known_bug(reason):
    return pytest.mark.xfail(strict=True, raises=KnownBug, reason=reason)


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        instance = Site(tmp_path, stack)
        instance.start_nodes()
        yield instance


def can_probe(site, key_owner, node):
    """Whether the probe listener of `node` accepts the key in the files of `key_owner`."""
    host = site.nodes[node]["host"]
    plain = socket.create_connection((host, site.nodes[node]["probe_port"]), timeout=30)
    with site.context.wrap_socket(plain, server_hostname=host) as connection:
        server_challenge = connection.recv(1024).decode()
        challenge = "WLN2".ljust(len(server_challenge), "0") + "/probe".ljust(128, "\0")
        proof = sign_node_token(site.get_machine_directory(key_owner), "/probe",
                                f"client:{challenge}{server_challenge}")
        connection.sendall((challenge + proof).encode())
        return b"-" not in connection.recv(1024)


@known_bug("all relays and origins share the key of probes")
def test_revoked_relay_cannot_probe_an_origin(site):
    assert can_probe(site, "relay-2", "origin-0")
    site.run_command("revoke", "relay-2")
    require_correct(not can_probe(site, "relay-2", "origin-0"))


@known_bug("a connection is authenticated only when it opens")
def test_rotation_disconnects_a_node_that_has_only_the_old_secret(site):
    with site.processes.pop("relay-2") as old_relay:
        try:
            for _ in range(3):
                site.rotate_secret("cluster-secret")
            try:
                wait_until(lambda: site.get_availability()["relay-2"] != "up", 5)
            except AssertionError:
                raise KnownBug() from None
        finally:
            old_relay.terminate()


@known_bug("a backup holds no settings")
def test_revocation_outlasts_a_loss_of_the_store(site):
    site.run_command("revoke", "relay-2")
    site.run_command("backup", site.root / "backup")
    for name in list(site.processes):
        site.stop_node(name)
    for name in ("store-0", "controller-0", "controller-1"):
        shutil.rmtree(site.root / "data" / name)
    for name in site.nodes.keys() - {"relay-2"}:
        site.start_node(name)
    site.wait_until_up(["origin-0", "origin-1", "relay-0", "relay-1"])
    site.run_command("restore", site.root / "backup")
    require_correct("revoke relay-2" in site.run_command("status").stdout)


@known_bug("a relay that no node hears cannot be told from one that has stopped")
@pytest.mark.parametrize("command", ["takedown title-0", "revoke relay-0"])
def test_command_fails_or_reaches_an_isolated_relay(start_cluster, network_namespaces, command):
    cluster = start_cluster({"catalog": CATALOG | {"duration_s": 120},
                             "topology": {"origin_count": 1, "relay_count": 1}})
    cluster.run_command("pin", "title-0")
    wait_until(lambda: sum("previous_reservation" in event
                           for event in list_events(cluster, "--type", "stream")) >= 2, 60)
    with urlopen(admit_stream(cluster)["media_url"], timeout=30) as response:
        for peers in ("controllers", "origins"):
            cluster.run_command("fault", "isolate", "relay-0", "--peer", peers)
        if cluster.run_command(*command.split(), check=False).returncode == 0:
            with contextlib.suppress(ConnectionError, http.client.IncompleteRead):
                require_correct(not response.read(PLAY["buffer_bytes"] // 8))


@known_bug("a title's duration and default name are only in its catalog file")
def test_list_has_a_title_that_the_controllers_cannot_load(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0}}, ["--loopback"])
    cluster.run_command("ingest", write_trace(tmp_path / "film.csv"),
                        "--work-directory", tmp_path / "work")
    for nodes in ("controllers", "origins"):
        cluster.run_command("fault", "kill", nodes)
    cluster.run_command("fault", "restart", "controllers", "--disk", "empty")

    def is_healthy():
        with contextlib.suppress(OSError):
            return cluster.send_request("GET", "/healthz").status == 200
    wait_until(is_healthy)
    require_correct(cluster.send_request("GET", "/v1/titles").json()["titles"])


@known_bug("the history of the resources is only in the controllers' memory")
def test_history_outlasts_a_restart_of_all_controllers(start_cluster):
    cluster = start_cluster({"catalog": {"title_count": 0}}, ["--loopback"])

    def list_sample_times():
        with contextlib.suppress(OSError):
            response = cluster.send_request("GET", "/v1/resources/relay-0/egress", as_operator=True)
            return response.json().get("history", {}).keys()
    first_time = min(wait_until(list_sample_times))
    cluster.run_command("fault", "kill", "controllers")
    cluster.run_command("fault", "restart", "controllers")
    require_correct(first_time in wait_until(list_sample_times))
