import csv
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import EXECUTABLE, format_toml, run_wavelength

REQUESTS = """time_s,viewer,action,title,region,client_buffer_bytes,position
0.1,1,play,title-0,region-0,4194304,
0.1,2,play,title-1,region-0,4194304,0.5
0.2,3,play,title-1,region-0,1024,
0.2,4,play,title-2,region-0,4194304,
3,1,seek,,,,0.3
3,2,pause,,,,
3,3,seek,,,,0.3
4,2,resume,,,,
4,4,stop,,,,
"""
SCENARIO = {
    "duration_s": 10,
    "byte_scale": 0.0625,
    "measurement_window_s": [8, 10],
    "catalog": {"title_count": 3, "duration_s": 600},
}


def test_reports_what_the_viewers_of_a_requests_file_observed(run_bench, tmp_path):
    (tmp_path / "requests.csv").write_text(REQUESTS)
    report = run_bench({"requests": "requests.csv", **SCENARIO})
    assert report["plays"]["played_viewer_count"] == 3
    assert {row["phase"]: row["count"] for row in report["play_phases"]}["sent_to_connected"] == 3
    assert any(row["thread"].startswith("relay/") for row in report["usage_by_thread"])
    assert report["admitted_count"] == 3
    assert report["refusals_by_reason"] == {"buffer_too_small": 1}
    assert report["min_top_rendition_count"] == 2
    assert report["changes_by_cause"]["seek"] == 1
    assert report["seek_p99_ms"] > 0
    output = tmp_path / "output"
    assert "Every promise was kept" in (output / "report.html").read_text()
    assert {path.name for path in output.iterdir()} == {
        "report.json", "report.html", "history", "logs"}


def test_a_refused_viewer_retries(run_bench, tmp_path):
    (tmp_path / "requests.csv").write_text(REQUESTS)
    report = run_bench({"requests": "requests.csv", "max_play_retry_count": 1, **SCENARIO,
                        "duration_s": 5, "measurement_window_s": [4, 5]})
    assert report["refusals_by_reason"] == {"buffer_too_small": 2}
    assert (report["plays"]["retry_count"], report["plays"]["refused_viewer_count"]) == (1, 1)


def test_reports_the_network_option_and_a_late_load_process(tmp_path, network_namespaces):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(format_toml({
        **SCENARIO, "duration_s": 6, "measurement_window_s": [0, 6],
        "load": {"initial_viewer_count": 1}}))
    command = [EXECUTABLE, "bench", scenario_file, "--network", "regional", "--output", tmp_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
        assert any("load processes" in line for line in bench.stderr)
        child_pids = Path(f"/proc/{bench.pid}/task/{bench.pid}/children").read_text().split()
        [load_pid] = [int(pid) for pid in child_pids
                      if "--part-index" in Path(f"/proc/{pid}/cmdline").read_text()]
        time.sleep(2.5)
        os.kill(load_pid, signal.SIGSTOP)
        time.sleep(1)
        os.kill(load_pid, signal.SIGCONT)
        bench.communicate(timeout=60)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["network"] == {
        "backbone_rtt_ms": 10, "access_rtt_ms": 20, "access_loss": 0.001, "tls": True}
    assert report["max_load_lateness_ms"] > 900
    with open(tmp_path / "history/viewers-0.csv") as history:
        assert sum(row["event"] == "load_lateness" for row in csv.DictReader(history)) >= 3


def test_nodes_above_max_cpu_load_get_no_new_streams(run_bench):
    # The client reports the refusal after it has repeated the play for 30 to 35 s.
    report = run_bench({
        **SCENARIO, "duration_s": 42,
        "admission": {"max_cpu_load": 0, "min_streams_for_cpu_limit": 20},
        "load": {"initial_viewer_count": 60, "ramp_s": 8}})
    assert report["admitted_count"] >= 20
    assert list(report["refusals_by_reason"]) == ["no_cpu_time"]


def test_exits_with_an_error_when_a_promise_is_broken(tmp_path, network_namespaces):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text("""
        duration_s = 16
        byte_scale = 0.0625
        catalog.title_count = 3
        load = {initial_viewer_count = 10, ramp_s = 1, client_buffers = "2 MiB"}
        fault = [{at_s = 3, action = "kill", target = "relays"}]""")
    result = run_wavelength("bench", scenario_file, "--output", tmp_path, check=False)
    assert result.returncode == 1
    assert "P4, stall: viewer" in result.stdout


def test_refuses_invalid_requests_before_it_starts_a_cluster(tmp_path):
    (tmp_path / "requests.csv").write_text(REQUESTS.replace("pause", "rewind"))
    (tmp_path / "scenario.toml").write_text('requests = "requests.csv"')
    output = tmp_path / "output"
    result = run_wavelength("bench", tmp_path / "scenario.toml", "--output", output, check=False)
    assert 'line 7, column "action": "rewind"' in result.stderr
    assert not output.exists()
