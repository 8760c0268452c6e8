"""Shows the known issues for nodes that lack CPU time. Each test is expected to fail.

Signals withhold the CPU time, so that other tests keep theirs. No outcome is deterministic.
"""

import json
import os
import signal
import subprocess
import time

import pytest

from harness import EXECUTABLE, format_toml
from test_late_delivery import find_node_pid

CONTROLLERS = ["controller-0", "controller-1"]
RELAYS = ["relay-0", "relay-1", "relay-2"]
ORIGINS = ["origin-0", "origin-1"]
THROTTLE_START_S = 6
THROTTLE_DURATION_S = 12
SCENARIO = {
    "duration_s": THROTTLE_START_S + THROTTLE_DURATION_S + 2,
    "byte_scale": 1 / 16,
    "catalog": {"title_count": 24, "duration_s": 900, "mean_rate": "2 Mb/s"},
    "topology": {"origin_count": len(ORIGINS), "relay_count": len(RELAYS), "origin_link": "1 Gb/s",
                 "relay_ingress": "400 Mb/s", "relay_egress": "400 Mb/s"},
    "admission": {"max_cache_fraction": 0},
    "load": {"initial_viewer_count": 120, "ramp_s": 4, "plays_per_second": 5}}


@pytest.fixture
def run_throttled_bench(tmp_path, network_namespaces):
    """Returns a function that runs SCENARIO, in which `names` run for `run_s` of each period."""
    def run_scenario(names, run_s, period_s, **tables):
        scenario_file = tmp_path / "scenario.toml"
        scenario_file.write_text(format_toml(SCENARIO | tables))
        command = [EXECUTABLE, "bench", scenario_file, "--network", "rural", "--output", tmp_path]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
            assert any("load processes" in line for line in bench.stderr)
            pids = [find_node_pid(bench.pid, name) for name in names]
            phases = (signal.SIGSTOP, period_s - run_s), (signal.SIGCONT, run_s)
            time.sleep(THROTTLE_START_S)
            for _ in range(round(THROTTLE_DURATION_S / period_s)):
                for number, duration_s in phases:
                    for pid in pids:
                        os.kill(pid, number)
                    time.sleep(duration_s)
            bench.communicate(timeout=120)
        return json.loads((tmp_path / "report.json").read_text())
    return run_scenario


@pytest.mark.xfail(reason="a call's timeout expires before the controller has had time for it")
def test_controllers_without_cpu_time_answer_plays_and_failovers(run_throttled_bench):
    kill = {"at_s": THROTTLE_START_S + 2, "action": "kill", "target": "relay-0"}
    report = run_throttled_bench(CONTROLLERS, run_s=0.002, period_s=0.4, fault=[kill])
    assert report["late_failover_count"] == 0 and "no_reply" not in report["refusals_by_reason"]


@pytest.mark.xfail(reason="no link gets a limit, but stalled viewers can reconnect together, and "
                          "the changes that make room for them count as a capacity_drop")
def test_nodes_without_cpu_time_take_no_healthy_link_for_a_dropped_one(run_throttled_bench):
    report = run_throttled_bench(RELAYS + ORIGINS, run_s=0.004, period_s=0.2)
    assert "capacity_drop" not in report["changes_by_cause"]


@pytest.mark.xfail(reason="nodes that rarely run detect a drop late")
def test_nodes_without_cpu_time_clear_a_drop_after_a_ramp_in_two_seconds(run_throttled_bench):
    link = {"name": "backbone-0", "rate": "250 Mb/s"}
    drop = {"at_s": THROTTLE_START_S + 1, "action": "set_capacity", "target": link["name"],
            "capacity": "150 Mb/s"}
    report = run_throttled_bench(RELAYS + ORIGINS, run_s=0.02, period_s=0.1, link=[link],
                                 fault=[drop])
    assert report["max_overcommit_s"] <= 2
