"""What a revoked node, or one with an old secret, can still do."""

import contextlib
import shutil
import socket
import sys
import time
from pathlib import Path
from urllib.request import urlopen

import pytest

from api_support import CATALOG, admit_stream, list_events, select_standby, write_trace
from harness import wait_until
from media_support import generate_clip, run_ingest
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
    challenge = f"{server_challenge[:3]}K".ljust(len(server_challenge), "0") + path.ljust(128, "\0")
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
        connection.sendall(b"\1")  # The mode in which the listener only reads.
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


def restart_without_store(site):
    for process in site.processes.values():
        process.kill()
    for name in list(site.processes):
        site.stop_node(name)
    for name in ("store-0", "controller-0", "controller-1"):
        shutil.rmtree(site.root / "data" / name)
    site.start_nodes()


def test_restore_ignores_the_outdated_revocations_of_a_revoked_origin(site):
    site.run_command("backup", site.root / "backup")
    for arguments in (["retired"], ["origin-1"], ["retired", "--undo"]):
        site.run_command("revoke", *arguments)
    restart_without_store(site)
    assert "Revoked again: origin-1\n" in site.run_command("restore", site.root / "backup").stdout


def test_origin_at_the_address_of_a_dead_one_is_probed(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, {"store": 1, "controller": 2, "origin": 1, "relay": 1})
        site.start_nodes()
        site.stop_node("origin-0")
        site.edit_configuration(lambda text: text.replace("origin-0", "origin-9"))
        node = site.nodes["origin-9"] = site.nodes.pop("origin-0")
        site.install_files("origin-9")
        site.start_node("origin-9")

        def list_connections():
            host = int.from_bytes(socket.inet_aton(node["host"]), sys.byteorder)
            address = f"{host:08X}:{node['probe_port']:04X}"
            rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
            return {row[2] for row in rows if row[1] == address and row[3] == "01"}  # Established.

        def has_lasting_connection():
            former = list_connections()
            time.sleep(6)  # Longer than the timeout of a handshake.
            return former & list_connections()
        site.wait_until_up(["origin-9"])
        wait_until(has_lasting_connection, 60)


def test_revocations_and_takedowns_outlast_a_loss_of_the_store(site):
    site.run_command("ingest", write_trace(site.root / "film.csv"),
                     "--work-directory", site.root / "work")
    for name in ("relay-0", "retired-before"):
        site.run_command("revoke", name)
    site.run_command("backup", site.root / "backup")
    site.run_command("revoke", "relay-0", "--undo")
    site.run_command("revoke", "relay-2")
    site.run_command("takedown", "film")
    restart_without_store(site)
    output = site.run_command("restore", site.root / "backup").stdout
    assert "Revoked again: relay-2, retired-before\n" in output and "withdrawn film" in output
    wait_until(lambda: "revoke relay-2" in site.run_command("status", check=False).stdout)
    assert "Revoked again" not in site.run_command("restore", site.root / "backup").stdout


def start_with_cached_title(start_cluster):
    cluster = start_cluster({"catalog": CATALOG | {"duration_s": 120},
                             "topology": {"origin_count": 1, "relay_count": 1}})
    cluster.run_command("pin", "title-0")
    wait_until(lambda: sum("previous_reservation" in event
                           for event in list_events(cluster, "--type", "stream")) >= 2, 60)
    return cluster


@pytest.mark.parametrize("commands", [["takedown title-0"],
                                      ["revoke relay-0", "takedown title-0"]])
def test_command_fails_until_an_isolated_relay_has_stopped(start_cluster, network_namespaces,
                                                           commands):
    cluster = start_with_cached_title(start_cluster)
    with urlopen(admit_stream(cluster)["media_url"], timeout=30):
        for peers in ("controllers", "origins"):
            cluster.run_command("fault", "isolate", "relay-0", "--peer", peers)
        for command in commands:
            result = cluster.run_command(*command.split(), check=False)
            assert result.returncode == 1, command
    if len(commands) == 1:
        cluster.run_command("fault", "kill", "relay-0")
        cluster.run_command("fault", "heal", "relay-0")
    else:
        cluster.run_command("drain", "relay-0", "--stopped", "--timeout", "0")
    for command in commands:
        wait_until(lambda: cluster.run_command(*command.split(), check=False).returncode == 0, 60)


def test_controller_without_the_store_serves_no_subtitles_of_a_taken_down_title(
        start_cluster, network_namespaces, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0}})
    (tmp_path / "clip.en.srt").write_text("1\n00:00:00,100 --> 00:00:01,000\nHello\n")
    run_ingest(cluster, generate_clip(tmp_path / "clip.mp4", 2))
    leader = select_standby(cluster)
    standby = ({"controller-0", "controller-1"} - {leader}).pop()

    def get_subtitle_status():
        return cluster.send_request("GET", "/v1/titles/clip/subtitles/en.vtt").status
    wait_until(lambda: get_subtitle_status() == 200)
    cluster.run_command("fault", "isolate", standby, "--peer", "stores")
    wait_until(lambda: cluster.run_command("takedown", "clip", check=False).returncode == 0, 60)
    wait_until(lambda: get_subtitle_status() in (410, 503))
