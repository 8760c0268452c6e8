import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import EXECUTABLE, run_wavelength, send_request, wait_until

SCENARIO = {"catalog": {"title_count": 2, "duration_s": 600, "mean_rate": "1 Mb/s"}}
PLAY_REQUEST = {"title": "title-0", "region": "region-0", "buffer_bytes": 4 << 20}


def list_processes_using(directory):
    """Returns the command lines that name `directory`; those of the nodes and of etcd do."""
    output = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True).stdout
    return [line for line in output.splitlines() if str(directory) in line]


def is_healthy(url):
    try:
        return send_request("GET", url + "/healthz", timeout=2).status == 200
    except OSError:
        return False


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_leaves_no_process_or_file(tmp_path, signal_number):
    with subprocess.Popen([EXECUTABLE, "up"], env={**os.environ, "TMPDIR": tmp_path}) as launcher:
        try:
            (manifest_file,) = wait_until(lambda: list(tmp_path.glob("*/cluster.json")), 150)
            nodes = json.loads(manifest_file.read_text())["nodes"]
            assert all(Path(f"/proc/{node['pid']}").exists() for node in nodes)
            assert len(list_processes_using(tmp_path)) >= len(nodes) + 3
        finally:
            launcher.send_signal(signal_number)
    wait_until(lambda: not list_processes_using(tmp_path) and not list(tmp_path.iterdir()))


def test_adjustable_clocks_leave_no_shared_memory(start_cluster):
    cluster = start_cluster(SCENARIO, ["--adjustable-clocks"])
    pattern = f"*faketime_*_{cluster.get_node('relay-0')['pid']}"
    assert list(Path("/dev/shm").glob(pattern))
    cluster.stop_cluster()
    assert not list(Path("/dev/shm").glob(pattern))


@pytest.mark.parametrize("arguments", [[], ["--loopback"]])
def test_restart_keeps_urls_and_admissions(start_cluster, arguments):
    first = start_cluster(SCENARIO, arguments)
    stream = first.send_request("POST", "/v1/streams", PLAY_REQUEST).json()
    duplicate = run_wavelength("up", "--state-directory", first.directory, check=False)
    assert "another cluster is running" in duplicate.stderr
    first.stop_cluster(signal.SIGKILL)
    wait_until(lambda: not list_processes_using(first.directory))

    second = start_cluster(SCENARIO, arguments)
    assert second.controller_urls == first.controller_urls
    assert second.send_request("GET", f"/v1/streams/{stream['id']}").json()["state"] == "admitted"


def test_faults_act_on_a_running_cluster(start_cluster, network_namespaces):
    cluster = start_cluster()
    relay = cluster.get_node("relay-1")
    for failure, recovery in [("isolate", "heal"), ("pause", "resume"), ("kill", "restart")]:
        cluster.run_command("fault", failure, "relay-1")
        wait_until(lambda: not is_healthy(relay["url"]))
        cluster.run_command("fault", recovery, "relay-1")
        wait_until(lambda: is_healthy(relay["url"]))
    assert cluster.get_node("relay-1")["pid"] != relay["pid"]

    killed = cluster.run_command("fault", "kill", "store-leader").stdout.split()[-1]
    assert cluster.run_command("fault", "restart", "store-leader").stdout.split()[-1] == killed
    invalid = cluster.run_command("fault", "set_capacity", "relay-9/egress", "1 Gb/s", check=False)
    assert 'no link "relay-9/egress"' in invalid.stderr
