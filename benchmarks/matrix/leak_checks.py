"""The soak's checks of the samples of cluster_sampler."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median

from matrix.cluster_sampler import Sample

SAMPLE_INTERVAL_S = 5
FILL_RETENTION_S = 120
# A vanished viewer's stream loses its reservation within 15 s, and is then parked for 120 s.
VANISHED_STREAM_LIFETIME_S = 15 + 120
POOL_KEY = "relay-0/pool_mib"
# A median may grow by this fraction plus its metric's tolerance. That of disk_mib is one file of
# etcd's write-ahead log. The audit archive has none, because it grows until audit.retention_s or
# audit.max_size.
MAX_GROWTH_FRACTION = 0.1
GROWTH_TOLERANCES = {"memory_mib": 2, "descriptor_count": 10, "database_mib": 2, "disk_mib": 64,
                     "heap_mib": 2, "connections_per_100_streams": 2}
# What one viewer's connection takes; journal/bugs/soak-fails-correct-runs.md has the measurements.
CONNECTION_COSTS = {
    "controller": {"descriptor_count": 1, "heap_mib": 0.03, "memory_mib": 0.03},
    "relay": {"descriptor_count": 1, "heap_mib": 0.02}}
LEADER_CONNECTION_MEMORY_MIB = 0.025  # In addition.
TAKEOVER_GROWTH_S = 60
WARMUP_SMOOTHING_S = 30


@dataclass(frozen=True)
class Point:
    third: int  # The index of the third of the run.
    age_s: float  # Of the process.
    value: float
    net_value: float  # Less what the process's load or warm-up explains.


def select_third(samples: list[Sample], key: str, third: int, duration_s: int) -> list[Sample]:
    return [sample for sample in samples
            if key in sample and 3 * sample["time_s"] // duration_s == third]


def fit_warmup_curve(samples: list[Sample], role: str, duration_s: int) -> Callable[[float], float]:
    """Returns the resident memory of a role's node 0 by its age, constant after the first third.

    That node restarts only as a leader. The rate at which it still grows afterwards is subtracted,
    so that a leak of the whole role does not count as warm-up.
    """
    key, age_key = f"{role}-0/memory_mib", f"{role}-0/age_s"
    first, middle, last = (select_third(samples, key, third, duration_s) for third in range(3))
    if not (first and middle and last):
        return lambda age_s: 0
    growth_mib = median(sample[key] for sample in last) - median(sample[key] for sample in middle)
    leak_rate = max(growth_mib, 0) / (duration_s / 3)
    curve = {sample[age_key]: sample[key] - leak_rate * sample[age_key]
             for sample in first + middle}

    def compute_size_mib(age_s: float) -> float:
        center_s = min(curve, key=lambda other_s: abs(other_s - min(age_s, first[-1][age_key])))
        radius_s = min(WARMUP_SMOOTHING_S, center_s - min(curve))
        return median(curve[other_s] for other_s in curve if abs(other_s - center_s) <= radius_s)
    return compute_size_mib


def list_points(samples: list[Sample], key: str, duration_s: int) -> list[Point]:
    """A controller gets no allowance from node 0, which may lead while it does not."""
    node, metric = key.split("/")
    role = node.split("-")[0]
    connection_cost = CONNECTION_COSTS.get(role, {}).get(metric, 0)
    warmup_curve = (fit_warmup_curve(samples, role, duration_s)
                    if metric == "memory_mib" and not connection_cost else lambda age_s: 0)
    points: list[Point] = []
    peak_count = leader_peak_count = 0.0  # Of the connections since the process started.
    takeover_point: Point | None = None  # The last one before the process first led.
    takeover_growth = 0.0
    for sample in (sample for sample in samples if key in sample):
        age_s = sample.get(f"{node}/age_s", sample["time_s"])
        if points and age_s < points[-1].age_s:
            peak_count = leader_peak_count = takeover_growth = 0
            takeover_point = None
        elif points and not takeover_point and sample.get(f"{node}/is_leader"):
            takeover_point = points[-1]
        count = sample.get(f"{node}/viewer_connection_count", 0)
        peak_count = max(peak_count, count)
        leader_peak_count = max(leader_peak_count, count * sample.get(f"{node}/is_leader", 0))
        explained = connection_cost * count
        if metric == "memory_mib":  # The allocator keeps what the highest load needed.
            explained = connection_cost * peak_count + warmup_curve(age_s)
            if takeover_point and age_s <= takeover_point.age_s + TAKEOVER_GROWTH_S:
                takeover_growth = max(takeover_growth,
                                      sample[key] - explained - takeover_point.net_value)
            explained += min(LEADER_CONNECTION_MEMORY_MIB * leader_peak_count, takeover_growth)
        points.append(Point(int(3 * sample["time_s"] // duration_s), age_s, sample[key],
                            sample[key] - explained))
    return points


def add_connection_ratios(sample: Sample, restarted_nodes: set[str]) -> Sample:
    """These series show connections that both ends leak, which would otherwise count as load.

    A viewer is connected to one relay, but a restarted controller regains its connections slowly.
    """
    ratios: Sample = {}
    for key, count in sample.items():
        if not (key.endswith("/viewer_connection_count") and sample.get("ledger/stream_count")):
            continue
        node, role = key.split("/")[0], key.split("-")[0]
        ratio = 100 * count / sample["ledger/stream_count"]
        ratios[f"{role}s"] = max(ratios.get(f"{role}s", 0), ratio)
        if role == "relay":
            ratios["all_relays"] = ratios.get("all_relays", 0) + ratio
        elif node not in restarted_nodes:
            ratios[node] = ratio
    return sample | {f"{name}/connections_per_100_streams": ratio for name, ratio in ratios.items()}


def find_restarted_nodes(samples: list[Sample]) -> set[str]:
    keys = {key for sample in samples for key in sample if key.endswith("/age_s")}
    ages_by_key = {key: [sample[key] for sample in samples if key in sample] for key in keys}
    return {key.split("/")[0] for key, ages_s in ages_by_key.items() if ages_s != sorted(ages_s)}


def measure_growth(earlier: list[Point], later: list[Point], metric: str) -> tuple[float, float]:
    """Returns the growth of the median net value, and its limit."""
    return (median(point.net_value for point in later)
            - median(point.net_value for point in earlier),
            MAX_GROWTH_FRACTION * median(point.value for point in earlier)
            + GROWTH_TOLERANCES[metric])


def check_net_growth(samples: list[Sample], duration_s: int) -> bool:
    """Prints each series' median in each third of the run, and returns whether all level off.

    The last third is compared with the middle one. Restarts hide a leak from that comparison, so
    the older half of their samples, by the age of the process, is also compared with the younger.
    """
    restarted_nodes = find_restarted_nodes(samples)
    samples = [add_connection_ratios(sample, restarted_nodes) for sample in samples]
    print(f"{'median':<42}{'first':>14}{'middle':>14}{'last':>14}"
          f"{'net growth':>12}{'limit':>8}{'with age':>12}{'limit':>8}")
    results = []
    for key in sorted({key for sample in samples for key in sample} - {"time_s"}):
        metric = key.split("/")[1]
        points = list_points(samples, key, duration_s)
        _, middle, last = thirds = [[point for point in points if point.third == third]
                                    for third in range(3)]
        row = f"{key:<42}" + "".join(
            f"{median([point.value for point in third] or [math.nan]):14.1f}" for third in thirds)
        if metric not in GROWTH_TOLERANCES:
            print(row)
            continue
        if not (middle and last):
            results.append(False)
            print(row, "NO SAMPLES")
            continue
        by_age = sorted(middle + last, key=lambda point: point.age_s)
        growths = [measure_growth(middle, last, metric),
                   measure_growth(by_age[:len(middle)], by_age[len(middle):], metric)]
        results.append(all(growth <= limit for growth, limit in growths))
        print(row + "".join(f"{growth:12.1f}{limit:8.1f}" for growth, limit in growths),
              "" if results[-1] else "GROWS")
    return all(results)


def check_raw_growth(samples: list[Sample], duration_s: int) -> bool:
    """Compares the medians of the middle and last thirds, with no allowance for load or warm-up.

    This detects a leak within those allowances, but a restart can make it fail a correct run.
    """
    failures = []
    for key in sorted({key for sample in samples for key in sample} - {"time_s"}):
        tolerance = GROWTH_TOLERANCES.get(key.split("/")[1])
        if tolerance is None:
            continue
        thirds = [select_third(samples, key, third, duration_s) for third in range(3)]
        if not all(thirds):
            failures.append(f"{key} (no samples in a third)")
            continue
        _, middle, last = (median(sample[key] for sample in third) for third in thirds)
        if last > middle * (1 + MAX_GROWTH_FRACTION) + tolerance:
            failures.append(f"{key} ({middle:.1f} to {last:.1f})")
    print("raw medians that grow:", ", ".join(failures) or "none")
    return not failures


def check_growth(samples: list[Sample], duration_s: int) -> bool:
    results = [check_net_growth(samples, duration_s), check_raw_growth(samples, duration_s)]
    return all(results)


def find_final_sample(samples: list[Sample]) -> Sample:
    return next(sample for sample in reversed(samples)
                if "ledger/stream_count" in sample and POOL_KEY in sample)


def compute_drain_deadline_s(samples: list[Sample]) -> float:
    """Returns the time_s from which only cache fills may hold a reservation."""
    return find_final_sample(samples)["time_s"] - FILL_RETENTION_S + SAMPLE_INTERVAL_S


def check_net_remainder(samples: list[Sample], vanish_times_s: list[float]) -> bool:
    """Nothing may remain at the end, and only vanished viewers' parked streams shortly before.

    vanish_times_s has the time, as in load/time_s, at which each viewer with a stream vanished.
    """
    remainder = {key: value for key, value in find_final_sample(samples).items()
                 if value and key.startswith(("ledger/", POOL_KEY))}
    print("reservations after the last viewer:", remainder or 0)

    start_s = compute_drain_deadline_s(samples)
    load_start_s = median(sample["time_s"] - sample["load/time_s"]
                          for sample in samples if "load/time_s" in sample)
    late_count = 0.0
    ledger = next(sample for sample in samples if "ledger/stream_count" in sample)
    for sample in samples:
        # While the controller does not answer, its last counts stay in force.
        ledger = sample if "ledger/stream_count" in sample else ledger
        if sample["time_s"] >= start_s:
            vanished_count = sum(0 <= sample["time_s"] - load_start_s - time_s
                                 <= VANISHED_STREAM_LIFETIME_S for time_s in vanish_times_s)
            late_count = max(late_count, ledger["ledger/stream_count"]
                             - min(ledger["ledger/parked_count"], vanished_count))
    print(f"streams in the last {FILL_RETENTION_S} s, except those parked for a vanished viewer:",
          late_count)
    return not remainder and not late_count


def check_raw_remainder(samples: list[Sample]) -> bool:
    """No stream may remain after the drain deadline, not even a parked one.

    The samples have no stream IDs, so check_net_remainder can attribute a wrongly parked stream to
    a vanished viewer. This detects it, but fails a correct run in which a viewer vanishes late.
    """
    start_s = compute_drain_deadline_s(samples)
    late_count = max(sample.get("ledger/stream_count", 0) for sample in samples
                     if sample["time_s"] >= start_s)
    print(f"streams in the last {FILL_RETENTION_S} s, including parked ones:", late_count)
    return not late_count


def check_final_reservations(samples: list[Sample], vanish_times_s: list[float]) -> bool:
    results = [check_net_remainder(samples, vanish_times_s), check_raw_remainder(samples)]
    return all(results)
