"""Hard drops in the simulation. Each expected failure is in docs/known-issues.md."""

import json

import pytest

from harness import run_wavelength
from test_simulated_scenarios import SCENARIO_DIRECTORY, simulate_scenario


def simulate_drop_of_only_origin(directory, capacity, network="regional", seed=1):
    text = (SCENARIO_DIRECTORY / "deep_drop.toml").read_text()
    for old, new in [("origin_count = 3", "origin_count = 1"), ("= 420", "= 160"),
                     ('"15 Mb/s"', f'"{capacity}"')]:
        text = text.replace(old, new)
    path = directory / "scenario.toml"
    path.write_text(f"seed = {seed}\n{text}")
    return simulate_scenario(path, network)


def simulate_seed_on_rural(directory, scenario_name, seed):
    path = directory / "scenario.toml"
    path.write_text(f"seed = {seed}\n{(SCENARIO_DIRECTORY / scenario_name).read_text()}")
    result = run_wavelength("simulate", path, "--network", "rural", "--json", check=False)
    return json.loads(result.stdout)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="only late delivery finds a bottleneck that matches no link")
def test_a_bottleneck_that_matches_no_link_is_detected_within_one_second():
    report = simulate_scenario(SCENARIO_DIRECTORY / "unmatched_bottleneck.toml", "regional")
    assert report["max_drop_detection_s"] <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="buffers still hold the top rendition, so floors are not enough")
def test_a_deep_drop_suspends_only_what_the_floors_require(tmp_path):
    report = simulate_drop_of_only_origin(tmp_path, "15 Mb/s")
    assert report["suspended_count"] <= report["required_suspension_count"]


def test_a_drop_during_a_takeover_is_detected_within_one_second(tmp_path):
    text = (SCENARIO_DIRECTORY / "drop_during_takeover.toml").read_text()
    path = tmp_path / "scenario.toml"
    for seed in range(1, 9):
        path.write_text(f"seed = {seed}\n{text}")
        assert simulate_scenario(path, "rural")["max_drop_detection_s"] <= 1


def test_a_drop_of_a_small_backbone_is_detected_within_one_second(tmp_path):
    report = simulate_seed_on_rural(tmp_path, "small_backbone_drop.toml", 687)
    assert report["max_drop_detection_s"] <= 1


@pytest.mark.parametrize("seed", [14, 61])
def test_an_egress_that_loses_85_percent_stalls_no_viewer(tmp_path, seed):
    assert simulate_seed_on_rural(tmp_path, "deep_egress_drop.toml", seed)["stall_count"] == 0


# Not strict, because any change of timing gives a seed another history.
@pytest.mark.parametrize("network, seed", [("regional", 1), pytest.param(
    "rural", 7, marks=pytest.mark.xfail(
        raises=AssertionError, reason="the bytes in the sockets take seconds to drain"))])
def test_a_drop_of_99_percent_stalls_no_stream_that_it_does_not_suspend(tmp_path, network, seed):
    assert simulate_drop_of_only_origin(tmp_path, "3 Mb/s", network, seed)["stall_count"] == 0


@pytest.mark.parametrize("seed", [4004375, 4031218, 20002707, 20006681, 31006570])
def test_decisions_resume_in_time_after_a_slow_play(seed):
    assert run_wavelength("simulate", "--seed", seed, check=False).returncode == 0


def test_an_origin_without_cpu_time_is_detected_within_one_second():
    assert run_wavelength("simulate", "--seed", 30007497, check=False).returncode == 0


@pytest.mark.parametrize("seed", [
    4005231, 4010950, 8009274, 4023444, 4016004, 4034440, 20000258, 20020984, 731408923, 731423679,
    731413651, 731428469, 731409735, 731401982, 731413022, 731430825, 731449080, 101045])
def test_a_failing_seed_of_the_last_sweep_keeps_every_promise(seed):
    assert run_wavelength("simulate", "--seed", seed, check=False).returncode == 0
