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


def test_no_viewer_loses_its_stream_when_all_seek_out_of_small_windows(tmp_path):
    text = (SCENARIO_DIRECTORY / "cached_windows.toml").read_text()
    for old, new in [("768 MiB", "400 MiB"), ("= 150", "= 300"), ('"120 Mb', '"100 Mb')]:
        assert old in text
        text = text.replace(old, new)
    path = tmp_path / "scenario.toml"
    path.write_text(text + '[[load.mass_event]]\nat_s = 60\naction = "seek"\n'
                    "viewer_fraction = 1\nspread_s = 5\n")
    report = simulate_scenario(path, "regional")
    assert report["first_violations"] == []
    assert report["admitted_count"] >= 285
    assert report["seek_p999_ms"] < 20_000
