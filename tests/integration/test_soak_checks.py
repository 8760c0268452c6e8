"""The leak checks of benchmarks/soak, on generated samples."""

import runpy

import pytest

from harness import REPOSITORY

DURATION_S = 1800
RESTARTS_IN_MIDDLE_THIRD = range(600, 1201, 100)
PERIODIC_RESTARTS = range(200, DURATION_S, 200)
IGNORES_AGE = pytest.mark.xfail(strict=True, reason="young processes lower the baseline")
COUNTS_PARKED = pytest.mark.xfail(strict=True, reason="a parked stream counts as not released")


@pytest.fixture
def soak(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "benchmarks")
    return runpy.run_path(str(REPOSITORY / "benchmarks/soak"))


def generate_samples(restart_times_s, leaking_node=None, compute_leak_mib=None):
    """Each process grows from 30 to 60 MiB in its first 300 s. Only etcd-1 restarts."""
    samples = []
    for time_s in range(0, DURATION_S, 5):
        start_s = max((at_s for at_s in restart_times_s if at_s <= time_s), default=0)
        sample = {"time_s": time_s}
        for node, age_s in {"etcd-0": time_s, "etcd-1": time_s - start_s}.items():
            leak_mib = compute_leak_mib(time_s, age_s) if node == leaking_node else 0
            sample[f"{node}/memory_mib"] = 30 + min(age_s, 300) / 10 + leak_mib
        samples.append(sample)
    return samples


@pytest.mark.parametrize("restart_times_s", [
    [], PERIODIC_RESTARTS, [1300], pytest.param(RESTARTS_IN_MIDDLE_THIRD, marks=IGNORES_AGE),
    pytest.param([600, 750, 900], marks=IGNORES_AGE)])
def test_growth_to_the_usual_size_after_a_restart_passes(soak, restart_times_s):
    assert soak["check_growth"](generate_samples(restart_times_s), DURATION_S)


@pytest.mark.parametrize("leak_mib, expected", [(8, True), (8.1, False)])
@pytest.mark.parametrize("node", ["etcd-0", "etcd-1"])
def test_a_process_without_restarts_may_grow_by_a_tenth_plus_the_tolerance(
        soak, node, leak_mib, expected):
    samples = generate_samples([], node, lambda time_s, age_s: leak_mib * (time_s >= 1200))
    assert soak["check_growth"](samples, DURATION_S) == expected


def test_a_leak_of_a_restarted_process_fails(soak):
    samples = generate_samples(RESTARTS_IN_MIDDLE_THIRD, "etcd-1", lambda time_s, age_s: age_s / 25)
    assert not soak["check_growth"](samples, DURATION_S)


def test_growth_that_survives_restarts_fails(soak):
    samples = generate_samples(PERIODIC_RESTARTS, "etcd-1", lambda time_s, age_s: time_s / 40)
    assert not soak["check_growth"](samples, DURATION_S)


@pytest.mark.xfail(strict=True, reason="descriptors are not compared per stream")
def test_descriptors_that_follow_the_stream_count_pass(soak):
    stream_counts = {time_s: 546 if time_s < 1200 else 627 for time_s in range(0, DURATION_S, 5)}
    samples = [{"time_s": time_s, "ledger/stream_count": count,
                "controller-0/descriptor_count": 1.39 * count}
               for time_s, count in stream_counts.items()]
    assert soak["check_growth"](samples, DURATION_S)


@pytest.mark.parametrize("release_s, end_s, expected", [
    (75, 75, True), pytest.param(10, 130, True, marks=COUNTS_PARKED),
    pytest.param(75, 195, True, marks=COUNTS_PARKED),
    (90, 100, False),  # Released after over 80 s.
    (10, 145, False), (75, 300, False)])  # Parked for over 120 s.
def test_a_stream_is_released_within_80_s_and_then_parked_for_at_most_120_s(
        soak, release_s, end_s, expected):
    samples = [{"time_s": time_s, soak["POOL_KEY"]: 0,
                "ledger/stream_count": int(time_s < end_s),
                "ledger/parked_count": int(release_s <= time_s < end_s)}
               for time_s in range(0, 201, 5)]
    assert soak["check_final_reservations"](samples) == expected
