import json
import random
import subprocess
from pathlib import Path

import pytest
from harness import EXECUTABLE, format_toml

SCRIPT = Path(__file__).resolve().parents[2] / "benchmarks/run_on_hosts"
SCENARIO = {
    "duration_s": 9, "byte_scale": 0.0625, "measurement_window_s": [2, 8],
    "measure_capacity": False,
    "catalog": {"title_count": 3, "duration_s": 600},
    "load": {"initial_viewer_count": 8, "ramp_s": 0.5, "early_stop_fraction": 0},
    "fault": [{"at_s": 3, "action": "kill", "target": "relay-0"},
              {"at_s": 7, "action": "kill", "target": "controller-leader:region-0"}],
}


def make_hosts():
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    addresses = [f"{subnet}.{index}" for index in range(1, 8)]
    return {"coordinator": addresses[0], "stores": addresses[1:2], "controllers": addresses[2:4],
            "origins": addresses[4:5], "relays": addresses[5:6], "load": addresses[6:]}


def run_on_loopback(directory, scenario, hosts):
    (directory / "small.toml").write_text(format_toml(scenario))
    (directory / "hosts.toml").write_text(format_toml(hosts))
    return subprocess.run(
        [SCRIPT, "run", directory / "small.toml", "--hosts", directory / "hosts.toml",
         "--executable", EXECUTABLE, "--output", directory / "output",
         "--remote-shell", """sh -c 'exec sh -c "$1"'""",
         "--remote-directory", directory / "hosts"],
        capture_output=True, text=True, timeout=300)


def test_runs_a_scenario_with_faults_and_checks_it(tmp_path):
    hosts = make_hosts()
    result = run_on_loopback(tmp_path, SCENARIO, hosts)
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "output/small/report.json").read_text())
    assert report["plays"]["played_viewer_count"] == 8
    assert report["failover_count"] > 0
    assert sorted(fault["target"].partition("-")[0] for fault in report["faults"]) == [
        "controller", "relay"]
    assert len(report["usage_by_host"]) == 7
    assert {"relay", "viewers"} <= {row["roles"] for row in report["usage_by_host_roles"]}
    assert not list(tmp_path.glob("hosts/*/data/*_pids/*"))


@pytest.mark.parametrize("scenario_change, hosts_change, message", [
    ({"fault": [{"at_s": 1, "action": "isolate", "target": "relay-0"}]}, {}, "needs the testbed"),
    ({"duration": 9}, {}, "duration"),
    ({}, {"relays": []}, "relays = []; expected a list of at least one host"),
    ({}, {"load": ["-oProxyCommand=x"]}, "expected a name or IPv4 address"),
])
def test_refuses_bad_input_before_it_reaches_a_host(tmp_path, scenario_change, hosts_change,
                                                    message):
    result = run_on_loopback(tmp_path, SCENARIO | scenario_change, make_hosts() | hosts_change)
    assert result.returncode == 1
    assert message in result.stderr and "Traceback" not in result.stderr
    assert not (tmp_path / "hosts").exists()
