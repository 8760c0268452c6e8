"""Checks the records of black_box_client.py against docs/promises.md.

Each check yields one description for each violation.
"""

import bisect
import functools
import itertools
import zlib
from dataclasses import dataclass, field
from datetime import datetime

from black_box_client import FRAME_HEADER, FRAME_RATE, OUTAGE_REASONS, SILENCE_TIMEOUT

FAILOVER_BOUND = 3
CLEARING_BOUND = 2
OUTAGE_BOUND = 1.5
GOODPUT_FRACTION = 1448 / 1514


@dataclass
class Record:
    node_names: dict  # By HTTP address.
    capacities: dict  # For each resource, (time, wire bits per second or buffer bytes) pairs.
    viewers: list = field(default_factory=list)
    failures: list = field(default_factory=list)  # (node, earliest time, latest time)
    resource_replies: list = field(default_factory=list)

    def list_playbacks(self):
        return [(viewer, playback) for viewer in self.viewers for playback in viewer.playbacks]


def mix_bits(value):
    """The SplitMix64 finalizer."""
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


@functools.cache
def build_payload_pattern():
    return bytes(mix_bits(index + 1) % 256 for index in range(65536)) * 32


def check_reservations(record):
    """P1 and P3: reservations fit the real capacity, except just after it falls."""
    for reply in record.resource_replies:
        for resource in reply.body.get("resources", []):
            # No shared link is shaped, so only the origins' links together limit one.
            changes = record.capacities[resource["name"] if resource["node"] else "origins"]
            end_times = [time for time, _ in changes[1:]] + [reply.reply_time]
            capacity = max(value for (start, value), end in zip(changes, end_times) if
                           start <= reply.reply_time and reply.request_time < end + CLEARING_BOUND)
            reserved = resource.get("reserved_bytes") or (
                resource.get("reserved_bps", 0) / GOODPUT_FRACTION)
            if reserved > capacity:
                yield f"P1/P3: {resource['name']} has {reserved:.0f} reserved of {capacity:.0f}"


def is_permitted_outage(record, exchange):
    return (exchange.body or {}).get("reason") in OUTAGE_REASONS and any(
        node.startswith(("controller", "store"))
        and earliest <= exchange.reply_time <= latest + OUTAGE_BOUND
        for node, earliest, latest in record.failures)


def check_admissions_survive(record):
    """P2: no call about an admitted stream finds it missing, and no seek is refused."""
    for viewer in record.viewers:
        for exchange in viewer.exchanges if viewer.playbacks else []:
            is_missing = (exchange.body or {}).get("reason") == "unknown_stream"
            is_refused = exchange.status != 200 and not is_permitted_outage(record, exchange)
            if is_missing and exchange.method == "GET" or is_refused and exchange.method == "PATCH":
                yield f"P2: {exchange}"


def check_frame_content(record):
    """P4: consecutive and intact frames, whose rendition changes only at a keyframe."""
    for _, playback in record.list_playbacks():
        version = int(playback.stream["title_version"], 16)
        rendition = None
        for index, frame in enumerate(playback.frames, playback.stream["first_frame_index"]):
            check_value = mix_bits((mix_bits(version ^ (index << 32 | frame.size))
                                    + (frame.flags << 16 | frame.rendition)) % 2**64) % 2**32
            start = check_value % 65536
            crc = zlib.crc32(build_payload_pattern()[start:start + frame.size - FRAME_HEADER.size])
            if ((frame.index, frame.check_value, frame.payload_crc) != (index, check_value, crc)
                    or frame.rendition != rendition and not frame.flags & 1):
                yield f"P4: {playback.stream['id']} got {frame} as frame {index}"
                break
            rendition = frame.rendition


def is_within_failover(record, viewer, time):
    path_nodes = {change["reservation"].get(role) for _, change in list_changes(viewer)
                  for role in ("relay", "origin")}
    return any(node in path_nodes and earliest <= time <= latest + FAILOVER_BOUND
               for node, earliest, latest in record.failures)


def is_within_drop(record, time):
    return any(capacity < former_capacity and 0 <= time - drop_time <= CLEARING_BOUND
               for changes in record.capacities.values()
               for (_, former_capacity), (drop_time, capacity) in itertools.pairwise(changes))


def find_start_time(record, viewer, playback, connect_time):
    """When playout starts: startup_delay_ms after `connect_time`.

    During a capacity drop, a client that reconnects before it plays adopts the response's clock.
    """
    start = connect_time + playback.stream["startup_delay_ms"] / 1000
    # startup_delay_ms only bounds a paused stream's wait, and a new plan can have another burst.
    if playback.stream["state"] == "paused" or viewer.awaits_burst:
        start = compute_clock_start(playback, playback.responses[0])
    for former_response, response in itertools.pairwise(playback.responses):
        locate = viewer.exchanges[viewer.exchanges.index(former_response) + 1]
        is_waiting = locate.request_time < start or "playing=0" in locate.url
        if is_waiting and is_within_drop(record, locate.request_time):
            start = max(start, compute_clock_start(playback, response))
    return start


def compute_clock_start(playback, response):
    """When the clock that a relay states in `response` reaches the playback's first frame."""
    return (response.request_time + playback.stream["position_s"]
            - int(response.headers["wavelength-clock-us"]) / 1e6)


def check_deadlines(record):
    """P4: playback stalls only within 3 s of a failure on its path.

    A relay that restarts the playout clock at a failover stalls the viewer by the difference.
    """
    for viewer, playback in record.list_playbacks():
        if not playback.responses:
            continue
        reconnections = playback.responses[1:]
        start = find_start_time(record, viewer, playback, playback.responses[0].reply_time)
        start = max(start, playback.burst_end_time)
        arrival_times = [frame.arrival_time for frame in playback.frames] + [playback.end_time]
        for index, time in enumerate(arrival_times):
            while reconnections and reconnections[0].reply_time <= time:
                response = reconnections.pop(0)
                relay_start = compute_clock_start(playback, response)
                position = min(index / FRAME_RATE, response.request_time - start)
                if is_within_failover(record, viewer, relay_start + position):
                    start = max(start, relay_start)
            lateness = time - start - index / FRAME_RATE
            if lateness > 0 and not is_within_failover(record, viewer, time):
                yield f"P4: frame {index} of {playback.stream['id']} was {lateness:.3f} s late"
                break
            start += max(lateness, 0)  # A stall delays the later frames' decode times.


def check_buffer_levels(record):
    """P4: the frames that have arrived and are not yet due fit buffer_bytes."""
    for viewer, playback in record.list_playbacks():
        if not playback.responses:
            continue
        start = find_start_time(record, viewer, playback, playback.responses[0].request_time)
        offsets = [0, *itertools.accumulate(frame.size for frame in playback.frames)]
        for count, frame in enumerate(playback.frames, 1):
            clock = frame.arrival_time - start
            level = offsets[count] - offsets[min(max(int(clock * FRAME_RATE + 1), 0), count)]
            if level > viewer.request["buffer_bytes"]:
                yield f"P4: {playback.stream['id']} buffered {level} bytes for {viewer.request}"
                break


def list_failover_times(record):
    """The time from each relay failure to each of its viewers' next frame."""
    for (node, earliest, latest), (viewer, playback) in itertools.product(
            record.failures, record.list_playbacks()):
        times = [frame.arrival_time for frame in playback.frames] + [playback.end_time]
        index = bisect.bisect(times, earliest)
        if (0 < index < len(times) and latest < playback.end_time
                and record.node_names[playback.frames[index - 1].relay_address] == node):
            # Frames that were in transit at the failure do not end the failover.
            reconnect_times = [exchange.reply_time for exchange in viewer.exchanges
                               if exchange.status == 302 and exchange.reply_time > earliest]
            # None is in transit for SILENCE_TIMEOUT, so a later one is from a resumed relay.
            transit_end_time = min([latest + SILENCE_TIMEOUT, *reconnect_times])
            next_index = bisect.bisect(times, transit_end_time, hi=len(times) - 1)
            yield times[next_index] - latest, playback.stream["id"]


def check_failovers(record):
    for delay, stream_id in list_failover_times(record):
        if delay > FAILOVER_BOUND:
            yield f"P5: {stream_id} got its next frame after {delay:.3f} s"


def check_decisions(record):
    """P6: a play is admitted, refused with a reason, or answered within its stated wait."""
    for viewer in record.viewers:
        for first in viewer.decisions[:1]:
            if first.status == 202:
                last = viewer.decisions[1] if len(viewer.decisions) > 1 else viewer.exchanges[-1]
                if last.reply_time - first.reply_time > first.body["wait_s"]:
                    yield f"P6: {first} was followed by {last}"
            elif first.status != 201 and not (first.status == 503 and first.body["reason"]
                                              and "retry-after" in first.headers):
                yield f"P6: {first}"


def list_changes(viewer):
    """The (Unix time, event) pairs of the last description of the viewer's stream."""
    histories = [exchange.body["changes"] for exchange in viewer.exchanges
                 if "changes" in (exchange.body or {})]
    return [(datetime.fromisoformat(change["time"]).timestamp(), change)
            for history in histories[-1:] for change in history if "reservation" in change]


def check_changes_are_recorded(record):
    """P7: each relay and rendition was recorded before its first frame arrived."""
    for viewer, playback in record.list_playbacks():
        for key, get_value in [("relay", lambda frame: record.node_names[frame.relay_address]),
                               ("rendition", lambda frame: frame.rendition)]:
            for value, (frame, *_) in itertools.groupby(playback.frames, get_value):
                if not any(time <= frame.arrival_unix_time
                           and change["reservation"].get(key) == value
                           for time, change in list_changes(viewer)):
                    yield f"P7: {playback.stream['id']} has no record of {key} {value}"


def list_violations(record):
    checks = [check_reservations, check_admissions_survive, check_frame_content, check_deadlines,
              check_buffer_levels, check_failovers, check_decisions, check_changes_are_recorded]
    return [violation for check in checks for violation in check(record)]
