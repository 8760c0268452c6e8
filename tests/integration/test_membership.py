"""Follows docs/deployment.md to add and remove nodes while a stream plays."""

import socket
import subprocess
import tomllib

import pytest

from api_support import get_status, write_trace
from harness import EXECUTABLE, format_toml, wait_until


@pytest.fixture
def add_node():
    processes, reservations = [], []

    def reserve_port():
        """The socket stays bound and does not listen, so only the node can use its port."""
        reservations.append(socket.socket())
        reservations[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservations[-1].bind(("127.0.0.1", 0))
        return reservations[-1].getsockname()[1]

    def start_node(cluster, role, name):
        config_file = cluster.directory / "cluster.toml"
        text = config_file.read_text()
        table = tomllib.loads(text)[role][0]
        table.pop("public_url", None)
        table |= {key: reserve_port() for key in table if key.endswith("_port")}
        table |= {"name": name, "data_directory": f"data/{name}"}
        new_file = config_file.with_stem(name)
        new_file.write_text(text + "\n" + format_toml({role: [table]}))
        processes.append(subprocess.Popen([EXECUTABLE, role, "--config", new_file, "--name", name]))

    yield start_node
    for process in processes:
        process.kill()
        process.wait()
    for reservation in reservations:
        reservation.close()


def test_relay_and_origin_are_replaced_without_a_restart(start_cluster, add_node, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0},
                             "topology": {"origin_count": 1, "relay_count": 1}}, ["--loopback"])
    cluster.run_command("ingest", write_trace(tmp_path / "film.csv", frame_count=500),
                        "--work-directory", tmp_path)
    player = subprocess.Popen([EXECUTABLE, "play", "film", "--buffer", "1 MiB", "--cluster",
                               cluster.directory], stdin=subprocess.DEVNULL, stderr=subprocess.PIPE)
    wait_until(lambda: any(entry.get("used_bytes") for entry in get_status(cluster)["resources"]))

    add_node(cluster, "relay", "relay-1")
    add_node(cluster, "origin", "origin-1")
    wait_until(
        lambda: "origin-1" in cluster.send_request("GET", "/v1/titles/film").json()["origins"])
    for name in ("relay-0", "origin-0"):
        cluster.run_command("drain", name)
        cluster.run_command("fault", "kill", name)
    assert get_status(cluster)["shards"][0]["stream_count"] == 1
    assert b"stalls: 0" in player.communicate(timeout=60)[1]
    assert player.returncode == 0

    status = get_status(cluster)
    assert [node["name"] for node in status["nodes"]] == ["relay-1", "origin-1"]
    assert status["problems"] == []
    assert status["catalog"]["unavailable_count"] == 0


def test_controllers_start_while_a_relay_is_down(start_cluster):
    cluster = start_cluster({"catalog": {"title_count": 2, "duration_s": 2}}, ["--loopback"])
    config_file = cluster.directory / "cluster.toml"
    cluster.run_command("fault", "kill", "origin-0")
    cluster.run_command("fault", "kill", "relay-0")
    config_file.write_text(config_file.read_text().replace('"relay-0"', '"relay-9"'))
    cluster.run_command("fault", "restart", "controllers")
    wait_until(lambda: cluster.run_command("play", "title-0", check=False).returncode == 0)

    output = cluster.run_command("status").stdout
    assert "FAILING relay-0/egress" in output
    assert "FAILING relay-9: configured, but never connected" in output
    assert "Catalog: 2 titles (2 under-replicated, 0 on no connected origin)" in output


def test_draining_every_origin_is_a_problem(start_cluster):
    cluster = start_cluster({"catalog": {"title_count": 0}, "topology": {"origin_count": 2}},
                            ["--loopback"])

    def list_problems():
        return [problem["name"] for problem in get_status(cluster)["problems"]]
    for name in ("origin-0", "origin-1"):
        cluster.run_command("drain", name, "--for-restart")
    wait_until(lambda: list_problems() == ["origins_unavailable origins"])
    cluster.run_command("drain", "origin-1", "--undo")
    wait_until(lambda: list_problems() == [])


def test_region_without_a_usable_relay_is_a_problem_unless_it_is_closed(start_cluster):
    cluster = start_cluster({"catalog": {"title_count": 0}, "topology": {"relay_count": 2}},
                            ["--loopback"])

    def list_problems():
        return [problem["name"] for problem in get_status(cluster)["problems"]]
    cluster.run_command("drain", "relay-0")
    cluster.run_command("revoke", "relay-1")
    wait_until(lambda: list_problems() == ["region_unavailable region-0"])
    cluster.run_command("close", "region-0")
    wait_until(lambda: list_problems() == [])
