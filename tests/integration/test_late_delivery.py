"""Bottlenecks that no timestamp can attribute to a link, on the regional network."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import EXECUTABLE, format_toml

QUOTA_PERIOD_S = 0.1  # The default of Linux's CPU controller.
QUOTA_START_S = 14
SCENARIO = {
    "duration_s": 28,
    "byte_scale": 1 / 4,
    "catalog": {"title_count": 24, "duration_s": [900, 1500],
                "mean_rate": ["1.2 Mb/s", "2.4 Mb/s"]},
    "topology": {"origin_count": 3, "relay_count": 3, "origin_link": "300 Mb/s",
                 "relay_ingress": "600 Mb/s", "relay_egress": "600 Mb/s"},
    "admission": {"max_cache_fraction": 0},
    "load": {"initial_viewer_count": 280, "ramp_s": 6, "plays_per_second": 4}}


def find_node_pid(parent_pid: int, name: str) -> int:
    child_pids = [int(pid) for path in Path(f"/proc/{parent_pid}/task").glob("*/children")
                  for pid in path.read_text().split()]
    [node_pid] = [pid for pid in child_pids
                  if name in Path(f"/proc/{pid}/cmdline").read_text().split("\0")]
    return node_pid


def read_cpu_time_s(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)  # The clock ID of clock_getcpuclockid(pid).


def enforce_cpu_quota(pid: int, core_count: float, duration_s: float) -> None:
    """Stops the process whenever it has used its quota for the period, as a cgroup does."""
    allowed_cpu_time_s = read_cpu_time_s(pid)
    for _ in range(round(duration_s / QUOTA_PERIOD_S)):
        period_end_s = time.monotonic() + QUOTA_PERIOD_S
        allowed_cpu_time_s = (min(allowed_cpu_time_s, read_cpu_time_s(pid))
                              + core_count * QUOTA_PERIOD_S)
        while time.monotonic() < period_end_s:
            has_quota = read_cpu_time_s(pid) < allowed_cpu_time_s
            os.kill(pid, signal.SIGCONT if has_quota else signal.SIGSTOP)
            time.sleep(0.0002 if has_quota else max(period_end_s - time.monotonic(), 0))
    os.kill(pid, signal.SIGCONT)


@pytest.mark.real_time
@pytest.mark.parametrize("quota_fraction", [0.1, 0.5])
def test_viewers_leave_an_origin_with_a_cpu_quota_without_a_stall(
        tmp_path: Path, network_namespaces: None, quota_fraction: float) -> None:
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(format_toml(SCENARIO))
    command = [EXECUTABLE, "bench", scenario_file, "--network", "regional", "--output", tmp_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr and any("load processes" in line for line in bench.stderr)
        origin_pid = find_node_pid(bench.pid, "origin-0")
        time.sleep(QUOTA_START_S - 4)
        cpu_time_s = read_cpu_time_s(origin_pid)
        time.sleep(4)
        core_count = (read_cpu_time_s(origin_pid) - cpu_time_s) / 4
        enforce_cpu_quota(origin_pid, quota_fraction * core_count, duration_s=13)
        bench.communicate(timeout=60)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["first_violations"] == []
    assert report["moved_count"] + report["changes_by_cause"].get("origin_failover", 0) > 0
    assert report["suspended_count"] == 0
