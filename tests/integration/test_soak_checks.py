"""The leak checks of benchmarks/soak, on generated samples."""

import importlib
import os
import random
import runpy
import socket
from statistics import median

import pytest

from harness import REPOSITORY, wait_until

DURATION_S = 1800
TIMES_S = range(0, DURATION_S, 5)
RESTARTS_IN_MIDDLE_THIRD = range(600, 1201, 100)
PERIODIC_RESTARTS = range(200, DURATION_S, 200)
# The last two are those of store-1 and controller-1 with seed 1.
RESTART_SCHEDULES = [
    [], PERIODIC_RESTARTS, [1300], RESTARTS_IN_MIDDLE_THIRD, [600, 750, 900],
    [240, 700, 820, 960, 1225, 1400, 1580, 1660],
    [65, 105, 120, 480, 580, 860, 920, 1040, 1140, 1305, 1360]]


@pytest.fixture
def checks(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "benchmarks")
    return importlib.import_module("matrix.leak_checks")


def compute_age_s(time_s, restart_times_s):
    return time_s - max((at_s for at_s in restart_times_s if at_s <= time_s), default=0)


def generate_samples(restart_times_s, leaking_node="", compute_leak_mib=lambda time_s, age_s: 0):
    """Each process grows from 30 to 60 MiB in its first 300 s. Only etcd-1 restarts.

    Each node whose name starts with leaking_node has the leak.
    """
    samples = [{"time_s": time_s} for time_s in TIMES_S]
    for time_s, sample in zip(TIMES_S, samples):
        ages_s = {"etcd-0": time_s, "etcd-1": compute_age_s(time_s, restart_times_s)}
        for node, age_s in ages_s.items():
            leak_mib = compute_leak_mib(time_s, age_s) if node.startswith(leaking_node) else 0
            sample[f"{node}/age_s"] = age_s
            sample[f"{node}/memory_mib"] = 30 + min(age_s, 300) / 10 + leak_mib
    return samples


def generate_controller_samples(restart_times_s, metric, compute_leak=lambda time_s, age_s: 0):
    """A standby regains 800 connections in 300 s. The leader, controller-0, is twice as large."""
    base, cost = {"descriptor_count": (80, 1), "heap_mib": (16, 0.03),
                  "memory_mib": (33, 0.03)}[metric]
    samples = [{"time_s": time_s, "ledger/stream_count": 700} for time_s in TIMES_S]
    for time_s, sample in zip(TIMES_S, samples):
        for index, age_s in enumerate([time_s, compute_age_s(time_s, restart_times_s)]):
            connection_count = 800 * min(age_s / 300, 1)
            value = base + cost * connection_count
            sample |= {f"controller-{index}/age_s": age_s,
                       f"controller-{index}/is_leader": index == 0,
                       f"controller-{index}/viewer_connection_count": connection_count,
                       f"controller-{index}/{metric}":
                       value + compute_leak(time_s, age_s) if index else 2 * value}
    return samples


def compute_third_median(samples, key, third):
    return median(sample[key] for sample in samples if 3 * sample["time_s"] // DURATION_S == third)


@pytest.mark.parametrize("restart_times_s", RESTART_SCHEDULES)
def test_growth_to_the_usual_size_after_a_restart_passes(checks, restart_times_s):
    assert checks.check_net_growth(generate_samples(restart_times_s), DURATION_S)
    for metric in ("descriptor_count", "heap_mib", "memory_mib"):
        samples = generate_controller_samples(restart_times_s, metric)
        assert checks.check_net_growth(samples, DURATION_S)


@pytest.mark.parametrize("leak_mib, expected", [(7.99, True), (8.01, False)])
@pytest.mark.parametrize("node", ["etcd-0", "etcd-1"])
def test_a_process_without_restarts_may_grow_by_a_tenth_plus_the_tolerance(
        checks, node, leak_mib, expected):
    samples = generate_samples([], node, lambda time_s, age_s: leak_mib * (time_s >= 1200))
    assert checks.check_net_growth(samples, DURATION_S) == expected
    assert checks.check_raw_growth(samples, DURATION_S) == expected
    assert checks.check_growth(samples, DURATION_S) == expected


def test_a_leak_of_a_restarted_process_fails(checks):
    samples = generate_samples(RESTARTS_IN_MIDDLE_THIRD, "etcd-1", lambda time_s, age_s: age_s / 25)
    assert not checks.check_net_growth(samples, DURATION_S)


def test_growth_that_survives_restarts_fails(checks):
    samples = generate_samples(PERIODIC_RESTARTS, "etcd-1", lambda time_s, age_s: time_s / 40)
    assert not checks.check_net_growth(samples, DURATION_S)


@pytest.mark.parametrize("restart_times_s", RESTART_SCHEDULES)
def test_a_steady_leak_fails_whenever_the_process_restarts(checks, restart_times_s):
    samples = generate_samples(restart_times_s, "etcd-1", lambda time_s, age_s: age_s / 10)
    assert not checks.check_net_growth(samples, DURATION_S)
    for metric, rate in {"descriptor_count": 1, "heap_mib": 0.1, "memory_mib": 0.1}.items():
        samples = generate_controller_samples(
            restart_times_s, metric, lambda time_s, age_s: rate * age_s)
        assert not checks.check_net_growth(samples, DURATION_S)


@pytest.mark.parametrize("leaking_node", ["etcd-1", "etcd"])
def test_every_steady_leak_that_adds_over_a_tenth_plus_the_tolerance_fails(checks, leaking_node):
    """That is the limit for a plain comparison of the thirds' medians."""
    generator = random.Random(1)
    leak_count = 0
    for _ in range(150):
        restart_times_s = generator.sample(range(20, DURATION_S, 20), generator.randint(1, 10))
        rate = generator.uniform(0.005, 0.1)
        samples = generate_samples(restart_times_s, leaking_node, lambda _, age_s: rate * age_s)
        middle_age_s, last_age_s = (
            compute_third_median(samples, "etcd-1/age_s", third) for third in (1, 2))
        limit_mib = 0.1 * compute_third_median(samples, "etcd-1/memory_mib", 1) + 2
        if rate * (last_age_s - middle_age_s) > limit_mib:
            leak_count += 1
            assert not checks.check_net_growth(samples, DURATION_S), (restart_times_s, rate)
    assert leak_count > 15


@pytest.mark.parametrize("metric", ["descriptor_count", "heap_mib", "memory_mib"])
def test_a_standby_that_grows_towards_the_size_of_the_leader_fails(checks, metric):
    step = {"descriptor_count": 40, "heap_mib": 5, "memory_mib": 7}[metric]
    samples = generate_controller_samples(
        RESTARTS_IN_MIDDLE_THIRD, metric, lambda time_s, age_s: step * (age_s > 100))
    assert not checks.check_net_growth(samples, DURATION_S)


@pytest.mark.parametrize("is_leader", [True, False])
def test_only_a_controller_that_has_led_may_reach_the_size_of_a_leader(checks, is_leader):
    samples = generate_controller_samples(
        [], "memory_mib", lambda time_s, age_s: 24 * (time_s >= 1200))
    for sample in samples:
        sample["controller-1/is_leader"] = is_leader and 1200 <= sample["time_s"] < 1240
    assert checks.check_net_growth(samples, DURATION_S) == is_leader


@pytest.mark.parametrize("stream_count, connection_count, descriptor_count, expected", [
    (627, 790, 870, True),
    (627, 790, 970, False),  # The controller leaks descriptors.
    (546, 790, 870, False)])  # Both ends leak connections.
def test_descriptors_may_follow_only_the_stream_count(
        checks, stream_count, connection_count, descriptor_count, expected):
    keys = ["ledger/stream_count", "controller-0/viewer_connection_count",
            "controller-0/descriptor_count"]
    last_values = [stream_count, connection_count, descriptor_count]
    samples = [{"time_s": time_s, **dict(zip(keys, [546, 688, 768] if time_s < 1200
                                             else last_values))} for time_s in TIMES_S]
    assert checks.check_net_growth(samples, DURATION_S) == expected


def test_a_series_without_samples_in_the_last_third_fails(checks):
    samples = [sample for sample in generate_samples([]) if sample["time_s"] < 1200]
    assert not checks.check_net_growth(samples, DURATION_S)


def generate_final_samples(release_s, end_s, stream_count=1):
    """The 200 s after the last arrival. The load started 7 s after the soak."""
    return [{"time_s": time_s + 7, "load/time_s": time_s, "relay-0/pool_mib": 0,
             "ledger/stream_count": stream_count * (time_s < end_s),
             "ledger/parked_count": stream_count * (release_s <= time_s < end_s)}
            for time_s in range(0, 201, 5)]


@pytest.mark.parametrize("release_s, end_s, expected", [
    (75, 75, True), (10, 130, True), (75, 195, True),
    (90, 100, False),  # Released after over 80 s.
    (10, 145, False), (75, 300, False)])  # Parked for over 120 s.
def test_a_stream_is_released_within_80_s_and_then_parked_for_at_most_120_s(
        checks, release_s, end_s, expected):
    samples = generate_final_samples(release_s, end_s)
    assert checks.check_net_remainder(samples, [release_s - 9]) == expected


@pytest.mark.parametrize("vanish_times_s, expected", [
    ([1, 1, 1], True), ([1, 1], False), ([1, 1, -100], False), ([], False)])
def test_each_parked_stream_needs_a_viewer_that_vanished_recently(checks, vanish_times_s, expected):
    samples = generate_final_samples(10, 130, stream_count=3)
    assert checks.check_net_remainder(samples, vanish_times_s) == expected


def test_a_slow_first_sample_does_not_shift_the_times_of_vanished_viewers(checks):
    samples = generate_final_samples(10, 135)
    samples[0]["load/time_s"] += 10
    assert checks.check_net_remainder(samples, [1])


def test_a_stream_counts_while_the_controller_does_not_answer(checks):
    samples = generate_final_samples(150, 150)
    for sample in samples[14:32]:
        del sample["ledger/stream_count"], sample["ledger/parked_count"]
    assert not checks.check_net_remainder(samples, [])


def test_only_vanished_viewers_with_a_stream_are_read_from_the_history(checks, tmp_path):
    (tmp_path / "history").mkdir()
    (tmp_path / "history/viewers-0.csv").write_text(
        "time_us,viewer,stream_id,event,latency_us,value,detail\n"
        "1500000,1,00772e6944256e57,ended,0,0,vanish\n"
        "2000000,2,0000000000000000,ended,0,0,vanish\n"
        "3000000,3,00c321b210850126,ended,0,0,stop\n")
    soak = runpy.run_path(str(REPOSITORY / "benchmarks/soak"))
    assert soak["read_vanish_times_s"](tmp_path) == [1.5]


def test_a_connection_that_only_its_server_keeps_open_is_not_counted(checks):
    from matrix.cluster_sampler import count_connections_by_remote_host

    host = "127.83.79.75"
    with socket.create_server((host, 0)) as listener:
        with socket.create_connection(listener.getsockname(), source_address=("127.0.0.1", 0)):
            accepted, _ = listener.accept()
            wait_until(lambda: count_connections_by_remote_host(os.getpid())[host] == 1)
        with accepted:
            wait_until(lambda: count_connections_by_remote_host(os.getpid())[host] == 0)


def generate_connection_leak(restart_times_s):
    samples = generate_controller_samples(restart_times_s, "descriptor_count")
    for sample in samples:
        count = 300 + sample["time_s"] / 4
        sample["controller-1/viewer_connection_count"] = count
        sample["controller-1/descriptor_count"] = 80 + count
    return samples


def test_connections_that_both_ends_leak_on_the_less_loaded_controller_fail(checks):
    assert not checks.check_net_growth(generate_connection_leak([]), DURATION_S)


@pytest.mark.parametrize("step_mib, leak_mib_per_s, expected", [(20, 0, True), (0, 0.035, False)])
def test_a_takeover_explains_only_the_growth_that_follows_it(checks, step_mib, leak_mib_per_s,
                                                             expected):
    samples = generate_controller_samples(
        [], "memory_mib", lambda time_s, _: step_mib * (time_s >= 1150) + leak_mib_per_s * time_s)
    for sample in samples:
        sample["controller-1/is_leader"] = sample["time_s"] >= 1150
    assert checks.check_net_growth(samples, DURATION_S) == expected


@pytest.mark.xfail(strict=True, reason="no allowance covers the descriptors of etcd's leader")
def test_an_etcd_member_that_becomes_the_leader_passes(checks):
    samples = [{"time_s": time_s, "etcd-0/descriptor_count": 30 + 15 * (time_s >= 1200)}
               for time_s in TIMES_S]
    assert checks.check_growth(samples, DURATION_S)


def test_connections_that_both_ends_leak_on_a_restarted_controller_fail(checks):
    assert not checks.check_growth(generate_connection_leak([200]), DURATION_S)


def test_a_leak_within_the_allowance_for_warmup_fails(checks):
    samples = generate_samples([380, 460, 660, 740, 840, 1480, 1560, 1740], "etcd-1",
                               lambda time_s, age_s: 7 * max(0, min(age_s, time_s - 1100)) / 400)
    assert not checks.check_growth(samples, DURATION_S)


def test_a_stream_that_stays_parked_fails_although_a_viewer_vanished(checks):
    """The samples do not show that this stream belongs to the vanished viewer."""
    assert not checks.check_final_reservations(generate_final_samples(10, 130), [1])


@pytest.mark.xfail(strict=True, reason="check_raw_growth has no allowance for a restart")
def test_a_controller_that_restarts_in_the_middle_third_passes(checks):
    samples = generate_controller_samples(RESTARTS_IN_MIDDLE_THIRD, "descriptor_count")
    assert checks.check_growth(samples, DURATION_S)


@pytest.mark.xfail(strict=True, reason="check_raw_remainder counts parked streams")
def test_the_parked_stream_of_a_viewer_that_vanished_late_passes(checks):
    assert checks.check_final_reservations(generate_final_samples(75, 195), [66])
