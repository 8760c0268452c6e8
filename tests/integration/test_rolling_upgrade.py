"""The documented upgrade, one node at a time, while clients of the previous release play.

WAVELENGTH_PREVIOUS_EXECUTABLE names that release. By default, this build replaces itself.
"""

import contextlib
import json
import subprocess
import time

import pytest
from harness import EXECUTABLE, format_toml
from site_support import PREVIOUS_EXECUTABLE, Site

ROLES = {"controller": 2, "store": 3, "origin": 3, "relay": 3}
SCENARIO = {
    "duration_s": 60, "byte_scale": 0.0625,
    "topology": {"origin_count": ROLES["origin"], "relay_count": ROLES["relay"]},
    "load": {"initial_viewer_count": 150, "ramp_s": 3, "plays_per_second": 2,
             "seeks_per_hour": 60, "pauses_per_hour": 60, "mean_pause_s": 2}}


def upgrade_nodes(site):
    site.executable = EXECUTABLE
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
def test_upgrade_under_load_stalls_nobody(tmp_path):
    scenario_file, history_file = tmp_path / "scenario.toml", tmp_path / "viewers.csv"
    scenario_file.write_text(format_toml(SCENARIO))
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES, PREVIOUS_EXECUTABLE or EXECUTABLE, scenario_file)
        site.start_nodes()
        initial_clock_offset = time.time() - time.monotonic()
        start_option = f"--start-unix-us={int((time.time() + 1) * 1e6)}"
        with subprocess.Popen([site.executable, "load", scenario_file, *site.options,
                               "--output", history_file, start_option]) as load:
            time.sleep(6)
            upgrade_nodes(site)
            assert load.poll() is None, "the load ended before the upgrade"
        assert load.returncode == 0
        drift_ms = round(abs(time.time() - time.monotonic() - initial_clock_offset) * 1000)
        report = json.loads(site.run_command(
            "check", scenario_file, history_file, start_option, "--output", tmp_path / "output",
            f"--max-clock-offset-ms={drift_ms}", "--json", check=False).stdout)
    assert report["first_violations"] == []
    assert report["changes_by_cause"]["drain"] > 150
