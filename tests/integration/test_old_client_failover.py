"""WAVELENGTH_OLD_EXECUTABLE names release 0.1.1, whose client library this test runs."""

import csv
import os
import subprocess
import time

import pytest

from harness import format_toml
from test_network_profiles import CATALOG, RURAL

OLD_EXECUTABLE = os.environ.get("WAVELENGTH_OLD_EXECUTABLE")
FAULT_TIME_S = 12


@pytest.mark.skipif(not OLD_EXECUTABLE, reason="WAVELENGTH_OLD_EXECUTABLE is not set")
@pytest.mark.xfail(raises=AssertionError, reason="that client connects twice if it stalls")
def test_old_clients_play_again_within_3_s_of_a_silent_relay(
        start_cluster, network_namespaces, tmp_path):
    scenario = {"duration_s": 22, "catalog": CATALOG, "load": {
        "initial_viewer_count": 150, "ramp_s": 6, "seeks_per_hour": 900, "early_stop_fraction": 0}}
    cluster = start_cluster(scenario | {"network": RURAL})
    (tmp_path / "load.toml").write_text(format_toml(scenario))
    start_time = time.monotonic() + 1
    with subprocess.Popen([OLD_EXECUTABLE, "load", tmp_path / "load.toml", "--cluster",
                           cluster.directory, "--output", tmp_path / "history.csv",
                           "--start-monotonic-us", str(int(start_time * 1e6))]):
        time.sleep(start_time + FAULT_TIME_S - time.monotonic())
        cluster.run_command("fault", "isolate", "relay-1")
        deadline_us = (time.monotonic() - start_time + 3) * 1e6
    with (tmp_path / "history.csv").open() as history:
        assert [row for row in csv.DictReader(history)
                if row["event"] == "stall_ended" and int(row["time_us"]) > deadline_us] == []
