"""A store follower that returns from a power loss must not pause the log."""

import time

import pytest

from harness import send_request, wait_until

SCENARIO = {"network": {"backbone_rtt_ms": 10},
            "topology": {"origin_count": 1, "relay_count": 1},
            "catalog": {"title_count": 1, "duration_s": 60}}
STORES = ("store-0", "store-1", "store-2")
# TCP retransmits about 3.3 s and 6.7 s after the power loss, and the member returns in between.
DOWN_TIME_S = 3.5
OBSERVATION_TIME_S = 4
MAX_LOG_PAUSE_S = 1.5


def find_store_follower(cluster):
    """Returns the name of a follower, or None unless exactly one member leads."""
    followers = [name for name in STORES if not send_request(
        "GET", cluster.get_node(name)["url"] + "/v1/store/state", timeout=5).json()["is_leader"]]
    return followers[0] if len(followers) == len(STORES) - 1 else None


def measure_max_seek_gap(cluster, stream_path, duration_s):
    """Seeks for `duration_s`. Returns the longest time, in seconds, without a successful seek."""
    success_times = [time.monotonic()]
    while time.monotonic() < success_times[0] + duration_s:
        if cluster.send_request("PATCH", stream_path, {"position_s": 10}).status == 200:
            success_times.append(time.monotonic())
        time.sleep(0.01)
    success_times.append(time.monotonic())
    return max(later - earlier for earlier, later in zip(success_times, success_times[1:]))


@pytest.mark.xfail(reason="etcd's leader removes a member only after its blocked write has failed")
def test_follower_that_returns_from_a_power_loss_does_not_pause_the_log(
        network_namespaces, start_cluster):
    cluster = start_cluster(SCENARIO)
    follower = wait_until(lambda: find_store_follower(cluster))
    play = cluster.send_request(
        "POST", "/v1/streams", {"title": "title-0", "buffer_bytes": 1 << 20})
    assert play.status == 201
    stream_path = f"/v1/streams/{play.json()['id']}"

    cluster.run_command("fault", "power_loss", follower)
    measure_max_seek_gap(cluster, stream_path, DOWN_TIME_S)  # Fills the leader's send buffer.
    cluster.run_command("fault", "restart", follower)
    assert measure_max_seek_gap(cluster, stream_path, OBSERVATION_TIME_S) <= MAX_LOG_PAUSE_S
