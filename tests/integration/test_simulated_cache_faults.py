"""Simulates one fault while most viewers read from unfinished cache fills."""

import pytest

from test_simulated_scenarios import SCENARIO_DIRECTORY, simulate_scenario

FAULTS = {
    "leader_partition": """
        [[fault]]
        at_s = 30
        action = "isolate"
        target = "controller-leader:region-0"
        peers = ["relays", "origins"]""",
    "drop_of_one_origin": """
        [[fault]]
        at_s = 30
        action = "set_capacity"
        target = "origin-0/egress"
        capacity = "5 Mb/s"
        """,
}


def simulate_fault(directory, fault, origin_count=2):
    text = (SCENARIO_DIRECTORY / "cached_title.toml").read_text()
    path = directory / "scenario.toml"
    path.write_text(text.replace("origin_count = 2", f"origin_count = {origin_count}") + fault)
    report = simulate_scenario(path, "regional")
    assert report["admitted_count"] > 100
    return report


@pytest.mark.parametrize("name", FAULTS)
def test_cached_viewers_keep_playing_through_a_fault(name, tmp_path):
    report = simulate_fault(tmp_path, FAULTS[name])
    assert report["first_violations"] == []
    assert report["suspended_count"] == 0
    assert report["downgrade_count"] < report["admitted_count"] / 10


def test_cached_viewers_keep_playing_through_a_deep_drop_of_the_only_origin(tmp_path):
    report = simulate_fault(tmp_path, FAULTS["drop_of_one_origin"].replace("5 Mb", "10 Mb"), 1)
    assert report["first_violations"] == []
    assert report["suspended_count"] < report["admitted_count"] / 10
