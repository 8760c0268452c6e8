import json
import resource
import subprocess

from api_support import CATALOG
from harness import EXECUTABLE, format_toml, run_wavelength


def test_two_shards_keep_every_admission_across_a_takeover(tmp_path):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(format_toml({
        "duration_s": 7,
        "catalog": CATALOG,
        "topology": {"relay_count": 10, "region_count": 2, "shard_count": 2},
        "load": {"plays_per_second": 15, "early_stop_fraction": 1, "mean_watch_s": 3,
                 "seeks_per_hour": 600},
        "fault": [{"at_s": 2, "action": "kill", "target": "controller-leader:region-1"}]}))
    run_wavelength("bench-control", scenario_file, "--output", tmp_path)
    report = json.loads((tmp_path / "report.json").read_text())
    assert {"play ok", "locate ok", "stop ok"} <= set(report["calls"])
    assert report["shards"][1]["epoch"] > 1
    assert sum(shard["stream_count"] for shard in report["shards"]) == report["final_stream_count"]


def test_devices_play_and_fail_over_on_tls_connections_of_their_own(tmp_path):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(format_toml({
        "duration_s": 4,
        "catalog": CATALOG,
        "network": {"tls": True},
        "load": {"plays_per_second": 15, "early_stop_fraction": 1, "mean_watch_s": 10},
        "fault": [{"at_s": 3, "action": "kill", "target": "relay-0"}]}))
    run_wavelength("bench-control", scenario_file, "--device-connections", "--output", tmp_path)
    report = json.loads((tmp_path / "report.json").read_text())
    calls = report["calls"].keys() | report["calls_during_recovery"].keys()
    assert {"play ok", "locate ok", "failover ok"} <= calls
    assert not any(name.endswith("error") for name in calls)


def test_relays_pass_calls_across_a_takeover(tmp_path):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(format_toml({
        "duration_s": 5, "measurement_window_s": [0, 5],
        "catalog": CATALOG,
        "network": {"tls": True},
        "load": {"plays_per_second": 15, "early_stop_fraction": 1, "mean_watch_s": 3},
        "fault": [{"at_s": 2, "action": "kill", "target": "controller-leader:region-0"},
                  {"at_s": 4, "action": "kill", "target": "relay-0"}]}))
    run_wavelength("bench-control", scenario_file, "--relay-calls", "--output", tmp_path)
    report = json.loads((tmp_path / "report.json").read_text())
    calls = report["calls"].keys() | report["calls_during_recovery"].keys()
    assert {"play ok", "stop ok", "failover ok"} <= calls
    assert "locate ok" not in calls
    assert report["shards"][0]["epoch"] > 1


def test_devices_connect_past_the_descriptor_limit_of_the_load_generator(tmp_path):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(format_toml({
        "duration_s": 5, "measurement_window_s": [0, 5], "catalog": CATALOG,
        "load": {"plays_per_second": 50}}))
    command = [EXECUTABLE, "bench-control", scenario_file, "--device-connections",
               "--output", tmp_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert any("Running the load" in line for line in process.stderr)
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (200, 200))
        _, error_output = process.communicate(timeout=60)
    assert process.returncode == 0, error_output
    calls = json.loads((tmp_path / "report.json").read_text())["calls"]
    assert calls["play ok"]["count"] > 200
    assert not any(name.endswith("error") for name in calls)
