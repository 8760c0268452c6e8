"""Runs the scenarios of tests/simulation/scenarios with `wavelength simulate`."""

import json
from pathlib import Path
from typing import Any

import pytest

from harness import REPOSITORY, run_wavelength

SCENARIO_DIRECTORY = REPOSITORY / "tests/simulation/scenarios"
NETWORKS = ["ideal", "regional", "rural"]
# The violations of the promises that hold under any number of failures.
SAFETY_COUNTS = ["overbooking_count", "fencing_violation_count", "lost_admission_count",
                 "unrecorded_change_count", "gap_count", "duplicate_count", "corrupt_count",
                 "overflow_count"]


def simulate_scenario(path: Path, network: str) -> dict[str, Any]:
    result = run_wavelength("simulate", path, "--network", network, "--json", check=False)
    report: dict[str, Any] = json.loads(result.stdout)
    assert report["admitted_count"] > 20
    return report


def test_a_burst_of_plays_keeps_every_promise() -> None:
    report = simulate_scenario(SCENARIO_DIRECTORY / "burst.toml", "regional")
    assert report["first_violations"] == []


@pytest.mark.parametrize("network", NETWORKS)
@pytest.mark.parametrize("name", ["deep_drop", "unreported_drop", "shared_link_drop"])
def test_a_drop_keeps_every_promise(name: str, network: str) -> None:
    report = simulate_scenario(SCENARIO_DIRECTORY / f"{name}.toml", network)
    assert report["first_violations"] == []
    assert report["max_overcommit_s"] > 0


def test_a_drop_suspends_no_viewer_with_a_small_buffer() -> None:
    report = simulate_scenario(SCENARIO_DIRECTORY / "small_buffer_drop.toml", "regional")
    assert report["first_violations"] == []
    assert report["max_overcommit_s"] > 0
    assert report["suspended_count"] == 0


def test_scene_downgrades_admit_a_release_and_outlast_a_relay(tmp_path: Path) -> None:
    path = tmp_path / "scenario.toml"
    path.write_text((SCENARIO_DIRECTORY / "scene_downgrades.toml").read_text() +
                    '[[fault]]\nat_s = 120\naction = "kill"\ntarget = "relay-0"\n')
    report = simulate_scenario(path, "regional")
    assert report["first_violations"] == []
    assert report["refused_count"] == report["suspended_count"] == 0
    assert report["failover_count"] > 0


@pytest.mark.parametrize("network", NETWORKS)
def test_a_drop_of_an_undeclared_link_keeps_every_promise(network: str, tmp_path: Path) -> None:
    text = (SCENARIO_DIRECTORY / "shared_link_drop.toml").read_text()
    path = tmp_path / "scenario.toml"
    path.write_text(text.replace("declared = true", "declared = false"))
    report = simulate_scenario(path, network)
    assert report["first_violations"] == []
    assert report["max_overcommit_s"] > 0


@pytest.mark.parametrize("network", NETWORKS)
def test_a_bottleneck_that_matches_no_link_is_relieved_without_a_stall(network: str) -> None:
    report = simulate_scenario(SCENARIO_DIRECTORY / "unmatched_bottleneck.toml", network)
    assert report["stall_count"] == report["suspended_count"] == 0
    assert 0 < report["max_overcommit_s"] <= 5  # The bound of docs/capacity.md.


@pytest.mark.parametrize("direction", ["egress", "ingress"])
def test_a_relay_without_a_controller_clears_its_drop(direction: str, tmp_path: Path) -> None:
    text = (SCENARIO_DIRECTORY / "unreported_drop.toml").read_text()
    for old, new in [("origin-0/egress", f"relay-0/{direction}"), ('"origin-0"', '"relay-0"'),
                     ('origin_link = "200', 'origin_link = "900'), ("= 130", "= 260"),
                     ('"120 Mb/s"', '"80 Mb/s"')]:
        text = text.replace(old, new)
    path = tmp_path / "scenario.toml"
    path.write_text(text)
    report = simulate_scenario(path, "regional")
    assert report["first_violations"] == []
    assert report["max_overcommit_s"] > 0


@pytest.mark.parametrize("network", NETWORKS)
@pytest.mark.parametrize("name", ["overlapping_failovers", "store_pause_in_drop"])
def test_overlapping_failures_overbook_no_link(name: str, network: str) -> None:
    report = simulate_scenario(SCENARIO_DIRECTORY / f"{name}.toml", network)
    assert {key: report[key] for key in SAFETY_COUNTS} == dict.fromkeys(SAFETY_COUNTS, 0)


@pytest.mark.parametrize("network", NETWORKS)
def test_a_relay_failure_after_a_drop_keeps_every_promise(network: str) -> None:
    report = simulate_scenario(SCENARIO_DIRECTORY / "failure_after_drop.toml", network)
    assert report["first_violations"] == []
    assert report["failover_count"] > 0 and report["suspended_count"] == 0
