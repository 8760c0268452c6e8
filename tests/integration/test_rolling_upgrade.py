"""The documented rolling restart, and the upgrade that restarts the whole cluster.

WAVELENGTH_PREVIOUS_EXECUTABLE names the release from which the upgrade starts, and whose clients
play. By default, this build replaces itself.
"""

import contextlib
import json
import subprocess
import time

import pytest
from harness import EXECUTABLE, format_toml, wait_until
from site_support import PREVIOUS_EXECUTABLE, Site

ROLES = {"controller": 2, "store": 3, "origin": 3, "relay": 3}
SCENARIO = {
    "duration_s": 60, "byte_scale": 0.0625,
    "topology": {"origin_count": ROLES["origin"], "relay_count": ROLES["relay"]},
    "load": {"initial_viewer_count": 150, "ramp_s": 3, "plays_per_second": 2,
             "seeks_per_hour": 60, "pauses_per_hour": 60, "mean_pause_s": 2}}


def restart_nodes_in_turn(site):
    leader = site.send_request("GET", "/v1/leader").json()["leader"]
    for name in sorted(site.nodes, key=lambda name: ("controller" not in name, name == leader)):
        if name.startswith(("controller", "store")):
            site.restart_node(name)
        else:
            site.run_command("drain", name, "--for-restart")
            site.restart_node(name)
            site.run_command("drain", name, "--undo")
            site.wait_until_up([name])


@pytest.mark.real_time
def test_rolling_restart_under_load_stalls_nobody(tmp_path):
    scenario_file, history_file = tmp_path / "scenario.toml", tmp_path / "viewers.csv"
    scenario_file.write_text(format_toml(SCENARIO))
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES, EXECUTABLE, scenario_file)
        site.start_nodes()
        initial_clock_offset = time.time() - time.monotonic()
        start_option = f"--start-unix-us={int((time.time() + 1) * 1e6)}"
        with subprocess.Popen([PREVIOUS_EXECUTABLE or EXECUTABLE, "load", scenario_file,
                               *site.options, "--output", history_file, start_option]) as load:
            time.sleep(6)
            restart_nodes_in_turn(site)
            assert load.poll() is None, "the load ended before the last restart"
        assert load.returncode == 0
        drift_ms = round(abs(time.time() - time.monotonic() - initial_clock_offset) * 1000)
        report = json.loads(site.run_command(
            "check", scenario_file, history_file, start_option, "--output", tmp_path / "output",
            f"--max-clock-offset-ms={drift_ms}", "--json", check=False).stdout)
    assert report["first_violations"] == []
    assert report["changes_by_cause"]["drain"] > 150


def test_upgrade_of_the_whole_cluster_loses_no_admission(tmp_path):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(format_toml(
        {"catalog": {"title_count": 1, "duration_s": 600, "mean_rate": "1 Mb/s"}}))
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES, PREVIOUS_EXECUTABLE or EXECUTABLE, scenario_file)
        site.start_nodes()
        play = {"title": "title-0", "buffer_bytes": 4 << 20}
        stream = wait_until(lambda: (reply := site.send_request("POST", "/v1/streams", play)).status
                            == 201 and reply).json()
        with site.open_url(stream["media_url"]) as response:
            expected_bytes = response.read(10000)

            controllers = [name for name in site.nodes if name.startswith("controller")]
            for name in controllers:
                site.stop_node(name)
            site.executable = EXECUTABLE
            for name in list(site.processes):
                site.restart_node(name)
        for name in controllers:
            site.start_node(name)

        def read_media():
            with contextlib.suppress(OSError), site.open_url(stream["media_url"]) as response:
                return response.status in (200, 206) and response.read(10000)
        assert wait_until(read_media, 60) == expected_bytes


@pytest.mark.skipif(not PREVIOUS_EXECUTABLE, reason="WAVELENGTH_PREVIOUS_EXECUTABLE is not set")
@pytest.mark.parametrize("upgraded_name", ["controller-0", "relay-0"])
def test_nodes_of_different_protocol_versions_log_the_cause(tmp_path, upgraded_name):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, executable=PREVIOUS_EXECUTABLE)
        site.start_nodes()
        site.executable = EXECUTABLE
        site.stop_node(upgraded_name)
        site.start_node(upgraded_name)
        wait_until(lambda: "the peer uses protocol version" in site.read_log(upgraded_name))
