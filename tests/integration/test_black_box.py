"""P1-P7 on a saturated cluster, as an independent client and checker see them."""

import asyncio
import random
import time
from concurrent.futures import ProcessPoolExecutor
from urllib.parse import urlsplit

import pytest
from black_box_checks import Record, list_changes, list_failover_times, list_violations
from black_box_client import Viewer, call_controllers
from harness import run_wavelength

BYTE_SCALE = 0.25
TITLE_COUNT = 60
ORIGIN_MBPS = 150
RELAY_MBPS = 100
RELAY_BUFFER_SIZE = 2**30


def make_scenario(origin_count=3, relay_count=3):
    return {
        "byte_scale": BYTE_SCALE,
        "catalog": {"title_count": TITLE_COUNT, "duration_s": [400, 900],
                    "mean_rate": ["1.2 Mb/s", "2.4 Mb/s"], "replica_count": origin_count},
        "topology": {"origin_count": origin_count, "relay_count": relay_count,
                     "origin_link": f"{ORIGIN_MBPS} Mb/s", "relay_buffer": f"{RELAY_BUFFER_SIZE} B",
                     "relay_ingress": f"{RELAY_MBPS} Mb/s", "relay_egress": f"{RELAY_MBPS} Mb/s"}}


def create_record(cluster):
    resources = {"origin-{}/egress": ORIGIN_MBPS * 1e6, "relay-{}/ingress": RELAY_MBPS * 1e6,
                 "relay-{}/egress": RELAY_MBPS * 1e6, "relay-{}/buffer": RELAY_BUFFER_SIZE}
    nodes = cluster.read_manifest()["nodes"]
    resources["origins"] = ORIGIN_MBPS * 1e6 * sum(node["role"] == "origin" for node in nodes)
    return Record(
        {urlsplit(node["url"]).netloc: node["name"] for node in nodes},
        {name.format(index): [(0, capacity * BYTE_SCALE)]
         for name, capacity in resources.items() for index in range(3)})


async def start_viewers(cluster, record, seed, awaits_burst):
    """Fills the cluster within about 3 s, and then adds 8 plays a second until cancelled."""
    generator = random.Random(seed)
    async with asyncio.TaskGroup() as tasks:
        while True:
            viewer = Viewer(generator.sample(cluster.controller_urls, 2), {
                "title": f"title-{generator.randrange(TITLE_COUNT)}", "region": "region-0",
                "buffer_bytes": int(generator.choice([0.5, 1, 4, 4, 16]) * 2**20 * BYTE_SCALE),
                "position_s": generator.choice([0, generator.uniform(0, 200)]),
                "max_wait_s": generator.choice([0, 10, 60])}, awaits_burst)
            record.viewers.append(viewer)
            tasks.create_task(viewer.play_title(
                generator.uniform(3, 60), generator.choice([None, generator.uniform(0, 200)])))
            await asyncio.sleep(generator.expovariate(40 if len(record.viewers) < 120 else 8))


async def sample_resources(cluster, record):
    headers = {"Authorization": f"Bearer {cluster.operator_token}"}
    while True:
        record.resource_replies.append(
            await call_controllers(cluster.controller_urls, "GET", "/v1/resources", None, headers))
        await asyncio.sleep(0.2)


def apply_faults(directory, record, faults):
    """Runs in its own process, because starting a command can block every thread of its parent."""
    start_time = time.monotonic()
    for delay, action, target, *options in faults:
        time.sleep(max(0, start_time + delay - time.monotonic()))
        earliest_time = time.monotonic()
        if action == "set_capacity":
            record.capacities[target].append((earliest_time, options[0] * 1e6 * BYTE_SCALE))
            options = [f"--capacity={options[0]} Mb/s"]
        run_wavelength("fault", action, target, *options, "--cluster", directory)
        if action in ("kill", "pause", "isolate"):
            record.failures.append((target, earliest_time, time.monotonic()))
    time.sleep(5)
    return record.capacities, record.failures


async def record_run(cluster, faults, seed, awaits_burst):
    record = create_record(cluster)
    with ProcessPoolExecutor(1) as executor:
        fault_times = executor.submit(
            apply_faults, cluster.directory, create_record(cluster), faults)
        async with asyncio.TaskGroup() as tasks:
            background_tasks = [
                tasks.create_task(start_viewers(cluster, record, seed, awaits_burst)),
                tasks.create_task(sample_resources(cluster, record))]
            record.capacities, record.failures = await asyncio.wrap_future(fault_times)
            for task in background_tasks:
                task.cancel()
    await asyncio.gather(*(viewer.stop_stream() for viewer in record.viewers))
    return record


@pytest.fixture
def run_faults(network_namespaces, start_cluster):
    """Returns a function that applies (seconds, action, target, option) tuples under load.

    `topology` goes to make_scenario. It requires every promise, and returns the Record.
    """
    def run_and_check(*faults, awaits_burst=False, **topology):
        cluster = start_cluster(make_scenario(**topology))
        record = asyncio.run(record_run(cluster, faults, seed=1, awaits_burst=awaits_burst))
        assert list_violations(record) == []
        statuses = [viewer.decisions[0].status for viewer in record.viewers if viewer.decisions]
        assert set(statuses) == {201, 202, 503}
        assert sum(len(playback.frames) > 150 for _, playback in record.list_playbacks()) > 25
        return record
    return run_and_check


@pytest.mark.parametrize(
    "target", ["relay-1", "origin-1", "controller-leader:region-0", "store-leader"])
def test_promises_hold_through_each_failure_of_one_node(run_faults, target):
    record = run_faults((7, "kill", target), (8, "restart", target, "--disk=empty"),
                        (15, "pause", target), (18, "resume", target),
                        (25, "isolate", target), (28, "heal", target))
    assert any(list_failover_times(record)) == (target == "relay-1")


@pytest.mark.parametrize("link, rate_mbps, topology", [
    ("origin-0/egress", ORIGIN_MBPS, {"origin_count": 1}),
    ("relay-0/ingress", RELAY_MBPS, {"relay_count": 1}),
    ("relay-0/egress", RELAY_MBPS, {"relay_count": 1})])
def test_promises_hold_through_a_drop_on_a_full_link(run_faults, link, rate_mbps, topology):
    record = run_faults((9, "set_capacity", link, rate_mbps * 0.6),
                        (15, "set_capacity", link, rate_mbps), **topology)
    causes = [change["cause"] for viewer in record.viewers for _, change in list_changes(viewer)]
    assert causes.count("capacity_drop") > 10


@pytest.mark.parametrize("faults, topology", [
    ([(7, "kill", "relay-1"), (8, "restart", "relay-1"), (15, "pause", "origin-1")], {}),
    ([(9, "set_capacity", "origin-0/egress", ORIGIN_MBPS * 0.6),
      (15, "set_capacity", "origin-0/egress", ORIGIN_MBPS)], {"origin_count": 1})])
def test_promises_hold_for_viewers_that_start_with_a_burst(run_faults, faults, topology):
    record = run_faults(*faults, awaits_burst=True, **topology)
    assert sum(playback.burst_end_time > 0 for _, playback in record.list_playbacks()) > 10


def test_checks_detect_a_violation_of_each_promise(run_faults):
    record = run_faults((5, "kill", "relay-1"))
    playback = max((playback for _, playback in record.list_playbacks()),
                   key=lambda playback: len(playback.frames))
    viewer = next(viewer for viewer in record.viewers if playback in viewer.playbacks)
    record.capacities["relay-0/egress"].append((0, 1))
    viewer.exchanges[-2].body = {"reason": "unknown_stream"}
    viewer.request["buffer_bytes"] = 1
    viewer.decisions[0].status = 500
    del playback.frames[10]
    playback.end_time += 100
    text = "\n".join(list_violations(record))
    for marker in ["P1", "P2", "as frame", "s late", "buffered", "P6", "P7"]:
        assert marker in text

    [(_, earliest_time, latest_time)] = record.failures
    delay = latest_time - earliest_time + 3.1
    for _, playback in record.list_playbacks():
        playback.end_time += delay
        for frame in playback.frames:
            frame.arrival_time += delay if frame.arrival_time > earliest_time else 0
    assert "P5" in "\n".join(list_violations(record))
