"""Computes the figures of benchmarks/compare_hls from the viewer history of either system."""

import csv
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

DECISION_EVENTS = {"admitted", "queued", "refused"}
PLAYING_EVENTS = {"started", "seek_completed", "resumed", "stall_ended", "rendition_changed"}
STALLED_EVENTS = {"stalled", "suspended", "lost"}
STATE_EVENTS = PLAYING_EVENTS | STALLED_EVENTS | {"seek_started", "paused", "ended"}


class Event(NamedTuple):
    time_s: float
    kind: str
    latency_s: float
    value: int


class ViewerTimes(NamedTuple):
    playing_s: float
    top_rendition_s: float
    stalled_s: float


def read_viewers(history_directory: Path) -> list[list[Event]]:
    viewers = defaultdict(list)
    for path in history_directory.glob("viewers-*.csv"):
        for row in csv.DictReader(path.read_text().splitlines()):
            viewers[row["viewer"]].append(Event(
                int(row["time_us"]) / 1e6, row["event"], int(row["latency_us"]) / 1e6,
                int(row["value"])))
    return list(viewers.values())


def measure_times(events: list[Event], start_s: float, end_s: float) -> ViewerTimes:
    """Returns how long one viewer was in each state between start_s and end_s."""
    changes = [event for event in events if event.kind in STATE_EVENTS]
    playing_s = top_rendition_s = stalled_s = 0.0
    for event, next_time_s in zip(changes, [event.time_s for event in changes[1:]] + [end_s]):
        length_s = max(0, min(next_time_s, end_s) - max(event.time_s, start_s))
        if event.kind in PLAYING_EVENTS:
            playing_s += length_s
            top_rendition_s += length_s if event.value == 0 else 0
        elif event.kind in STALLED_EVENTS:
            stalled_s += length_s
    return ViewerTimes(playing_s, top_rendition_s, stalled_s)


def measure_top_frame_wait(events: list[Event]) -> float:
    """Returns the seconds from a viewer's request to its first frame of the top rendition.

    That includes a wait in the queue. The play must have been decided. The result is infinite if
    it is refused, or never plays that rendition.
    """
    decision = next(event for event in events if event.kind in DECISION_EVENTS)
    return next((decision.latency_s + event.time_s - decision.time_s for event in events
                 if event.kind in PLAYING_EVENTS and event.value == 0), math.inf)


def compute_percentile(samples: Iterable[float], fraction: float) -> float:
    ordered = sorted(samples)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def compute_metrics(history_directory: Path, start_s: float, end_s: float) -> dict[str, float]:
    """The measurement window is from start_s to the run's end; docs/compare-hls.md has the keys."""
    viewers = read_viewers(history_directory)

    def find_events(kind: str) -> Iterator[Event]:
        return (event for events in viewers for event in events if event.kind == kind)

    def count_viewers(*kinds: str) -> int:
        return sum(any(event.kind in kinds for event in events) for events in viewers)

    window_s = end_s - start_s
    run_times = [measure_times(events, 0, end_s) for events in viewers]
    window_times = [measure_times(events, start_s, end_s) for events in viewers]
    stall_free_times = [times for times, run in zip(window_times, run_times) if run.stalled_s == 0]
    play_count = count_viewers(*DECISION_EVENTS)
    startups_ms = [1000 * event.latency_s for event in find_events("started")]
    top_frame_waits_ms = [1000 * measure_top_frame_wait(events) for events in viewers
                          if any(event.kind in DECISION_EVENTS for event in events)]
    switch_count = sum(event.time_s >= start_s for event in find_events("rendition_changed"))
    return {
        "stall_free_viewers": sum(times.playing_s for times in stall_free_times) / window_s,
        "top_viewers": sum(times.top_rendition_s for times in window_times) / window_s,
        "always_top_viewers": sum(times.playing_s for times in stall_free_times
                                  if times.top_rendition_s == times.playing_s) / window_s,
        "stalled_viewers": count_viewers(*STALLED_EVENTS),
        "stalled_s_per_hour": (3600 * sum(times.stalled_s for times in run_times)
                               / sum(times.playing_s for times in run_times)),
        "switches_per_minute": 60 * switch_count / sum(times.playing_s for times in window_times),
        "played_mbps": 8e-6 * sum(event.value for event in find_events("played_bytes")) / window_s,
        "queued_percent": 100 * count_viewers("queued") / play_count,
        "not_admitted_percent": 100 - 100 * count_viewers("admitted") / play_count,
        "startup_p50_ms": compute_percentile(startups_ms, 0.5),
        "startup_p99_ms": compute_percentile(startups_ms, 0.99),
        "top_frame_p50_ms": compute_percentile(top_frame_waits_ms, 0.5),
    }
