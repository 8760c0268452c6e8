"""Faults on a saturated cluster. run_bench fails if the history checker finds any violation."""

import csv
import json
import subprocess
import time
import tomllib

import pytest
from harness import EXECUTABLE, REPOSITORY, wait_until

CONTROLLER_LEADER = "controller-leader:region-0"


def make_fault(at_s, action, target, **keys):
    return {"at_s": at_s, "action": action, "target": target, **keys}


def make_scenario(*faults):
    scenario = tomllib.loads((REPOSITORY / "scenarios/saturated.toml").read_text())
    return {**scenario, "duration_s": faults[-1]["at_s"] + 6, "fault": list(faults)}


@pytest.mark.parametrize("target", ["relay-1", "origin-1", CONTROLLER_LEADER, "store-leader"])
def test_each_failure_of_one_node_keeps_every_promise(run_bench, target):
    report = run_bench(make_scenario(
        make_fault(8, "kill", target), make_fault(9, "restart", target),
        make_fault(13, "pause", target), make_fault(16, "resume", target),
        make_fault(19, "isolate", target), make_fault(22, "heal", target),
        make_fault(26, "restart", target, disk="old"),
        make_fault(31, "restart", target, disk="empty")))
    assert report["refused_count"] > 0
    assert report["min_playing_count"] > 300
    assert report["failover_count"] > 0 or "leader" in target


@pytest.mark.parametrize("peers", ["controllers", "origins", "viewers"])
def test_partly_isolated_relay_keeps_every_promise(run_bench, peers):
    report = run_bench(make_scenario(
        make_fault(10, "isolate", "relay-1", peers=peers), make_fault(18, "heal", "relay-1")))
    assert (report["failover_count"] == 0) == (peers == "controllers")


def test_paused_viewers_keep_their_streams_while_they_reach_no_controller(run_bench):
    scenario = make_scenario(make_fault(4, "isolate", "controllers", peers="viewers"),
                             make_fault(17, "heal", "controllers"))
    pause = {"at_s": 5, "action": "pause", "viewer_fraction": 1, "pause_s": 13}
    report = run_bench(
        {**scenario, "load": {"initial_viewer_count": 10, "ramp_s": 1, "mass_event": [pause]}})
    assert report["changes_by_cause"]["resume"] > 0


def test_failover_works_after_clock_jumps_and_a_takeover(run_bench):
    report = run_bench(make_scenario(
        make_fault(6, "jump_clock", "controllers", offset_s=3600),
        make_fault(7, "jump_clock", "relays", offset_s=-7200),
        make_fault(9, "kill", CONTROLLER_LEADER),
        make_fault(12, "kill", "relay-1")))
    assert report["failover_count"] > 50


def test_old_disk_beside_a_lagging_member_loses_no_admission(run_bench):
    """Only store-0 has the admissions from 2 s to 6 s, and it is the last to return."""
    report = run_bench(make_scenario(
        make_fault(2, "isolate", "store-1"),
        make_fault(6, "kill", "store-0"),
        make_fault(6, "restart", "store-2", disk="old"),
        make_fault(6, "heal", "store-1"),
        make_fault(10, "restart", "store-0")), check=False)
    assert report["admitted_count"] > 300
    assert report["lost_admission_count"] == report["fencing_violation_count"] == 0
    assert report["overbooking_count"] == 0


def test_power_loss_of_every_node_loses_only_time(run_bench, tmp_path):
    scenario = make_scenario(make_fault(8, "power_loss", "all"), make_fault(9, "restart", "all"))
    report = run_bench(
        {**scenario, "duration_s": 25, "measurement_window_s": [24, 25]}, check=False)
    delay_keys = ["stall_count", "late_failover_count", "late_queue_reply_count"]
    assert report["violation_count"] == sum(report[key] for key in delay_keys)
    assert report["min_playing_count"] > 300

    # Ledger time stands still while no node runs, so the outage extends the waits that it
    # interrupts. A client's poll of a controller without power takes up to 3 s to time out.
    outage = report["max_admission_outage_s"]
    deadlines = {}
    for history_file in (tmp_path / "output/history").glob("viewers-*.csv"):
        for row in csv.DictReader(history_file.read_text().splitlines()):
            seconds = int(row["time_us"]) / 1e6
            assert seconds <= deadlines.pop(row["viewer"], seconds), row
            if row["event"] == "queued":
                deadline = seconds + int(row["value"]) / 1e6
                is_interrupted = seconds < 9
                deadlines[row["viewer"]] = (
                    max(deadline, 8 + 3) + outage if is_interrupted else deadline)
    assert min(deadlines.values(), default=25) >= 25


@pytest.mark.real_time
def test_rolling_restart_stalls_nobody(start_cluster, tmp_path):
    cluster = start_cluster({
        "duration_s": 30, "byte_scale": 0.0625,
        "load": {"initial_viewer_count": 200, "ramp_s": 3, "plays_per_second": 5}})

    def is_up(name):
        nodes = cluster.send_request("GET", "/v1/resources", as_operator=True).json()["nodes"]
        return any(node["name"] == name and node["availability"] == "up" for node in nodes)

    history_file = tmp_path / "viewers.csv"
    initial_clock_offset = time.time() - time.monotonic()
    start_option = f"--start-unix-us={int((time.time() + 1) * 1e6)}"
    with subprocess.Popen([EXECUTABLE, "load", cluster.scenario_file, "--cluster",
                           cluster.directory, "--output", history_file, start_option]) as load:
        time.sleep(5)
        for name in [f"{role}-{index}" for role in ("relay", "origin") for index in range(3)]:
            cluster.run_command("drain", name)
            cluster.run_command("fault", "restart", name)
            cluster.run_command("drain", name, "--undo")
            wait_until(lambda: is_up(name))
    assert load.returncode == 0
    # Viewers' events have monotonic times, and the log has wall-clock times.
    drift_ms = round(abs(time.time() - time.monotonic() - initial_clock_offset) * 1000)
    report = json.loads(cluster.run_command(
        "check", cluster.scenario_file, history_file, start_option, "--output", tmp_path / "output",
        f"--max-clock-offset-ms={drift_ms}", "--json", check=False).stdout)
    assert report["first_violations"] == []
    assert report["changes_by_cause"]["drain"] > report["admitted_count"] > 200
