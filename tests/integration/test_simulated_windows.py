"""Simulates one fault while most viewers read from sliding windows."""

import pytest

from test_simulated_scenarios import SCENARIO_DIRECTORY, simulate_scenario

FAULTS = {
    "relay_kill": 'action = "kill"\ntarget = "relay-0"',
    "origin_kill": 'action = "kill"\ntarget = "origin-1"',
    "leader_kill": 'action = "kill"\ntarget = "controller-leader:region-0"',
    "origin_drop": 'action = "set_capacity"\ntarget = "origin-1/egress"\ncapacity = "72 Mb/s"',
    "relay_drop": 'action = "set_capacity"\ntarget = "relay-0/egress"\ncapacity = "240 Mb/s"',
}


@pytest.mark.parametrize("name", FAULTS)
def test_viewers_of_windows_keep_playing_through_a_fault(name, tmp_path):
    text = (SCENARIO_DIRECTORY / "cached_windows.toml").read_text()
    path = tmp_path / "scenario.toml"
    path.write_text(f"{text}[[fault]]\nat_s = 150\n{FAULTS[name]}\n")
    report = simulate_scenario(path, "regional")
    assert report["first_violations"] == []
    assert report["admitted_count"] >= 150
    assert report["suspended_count"] == 0
