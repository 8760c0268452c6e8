"""Forwarding across takeovers and shards, and the audit archive after disk faults."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_support import (CATALOG, PLAY, admit_stream, get_reason, get_status, list_events,
                         select_standby)
from harness import send_request, wait_until


def read_archive(cluster, name, before):
    """Returns the batches that controller `name` has, or None if it does not listen."""
    headers = {"Authorization": f"Bearer {cluster.operator_token}"}
    try:
        url = f"{cluster.get_node(name)['url']}/v1/log?local=1&before={before}"
        return send_request("GET", url, headers=headers).body
    except OSError:
        return None


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_request_is_held_across_a_takeover(start_cluster, fault):
    cluster = start_cluster({"catalog": CATALOG})
    leader = select_standby(cluster)
    stream = admit_stream(cluster)
    cluster.run_command("fault", fault, leader)
    admit_stream(cluster)
    assert cluster.send_request("GET", f"/v1/streams/{stream['id']}").json()["state"] == "admitted"
    assert get_status(cluster)["shards"][0]["leader"] != leader


def test_paused_controller_forwards_a_play_with_its_age(start_cluster):
    cluster = start_cluster({"catalog": CATALOG})
    standby = ({"controller-0", "controller-1"} - {select_standby(cluster)}).pop()
    cluster.run_command("fault", "pause", standby)
    with ThreadPoolExecutor() as executor:
        play = executor.submit(cluster.send_request, "POST", "/v1/streams", PLAY)
        time.sleep(12)
        cluster.run_command("fault", "resume", standby)
    assert get_reason(play.result()) == (503, "overloaded")
    admit_stream(cluster)


def test_without_a_quorum_plays_are_refused_and_queries_work(start_cluster):
    cluster = start_cluster({"catalog": CATALOG})
    admit_stream(cluster, viewer="early")
    cluster.run_command("fault", "kill", "stores")
    for url in cluster.controller_urls:
        response = send_request("POST", url + "/v1/streams", PLAY)
        assert get_reason(response) == (503, "store_unavailable")
    assert "NOT ADMITTING" in cluster.run_command("status").stdout
    assert list_events(cluster, "--viewer", "early")
    wait_until(lambda: cluster.send_request("GET", "/healthz").status == 503)


def test_any_controller_serves_every_shard(start_cluster):
    cluster = start_cluster(
        {"catalog": CATALOG, "topology": {"relay_count": 4, "region_count": 2, "shard_count": 2}})
    stream_ids = []
    for cluster.url in cluster.controller_urls:
        stream_ids += [admit_stream(cluster, region=f"region-{i}")["id"][:16] for i in range(2)]
    status = get_status(cluster)
    assert [shard["stream_count"] for shard in status["shards"]] == [4, 4]
    assert sum(node["stream_count"] for node in status["nodes"] if node["role"] == "origin") == 8

    events, page = [], {"cursor": "", "has_more": True}
    while page["has_more"]:
        path = f"/v1/events?type=stream&limit=3&cursor={page['cursor']}"
        page = cluster.send_request("GET", path, as_operator=True).json()
        events += page["events"]
    assert [event["stream"] for event in events if event["cause"] == "play"] == stream_ids[::-1]

    cluster.run_command("fault", "pause", select_standby(cluster))
    admit_stream(cluster, region="region-0")


def test_controller_with_an_empty_disk_regains_the_archive(start_cluster):
    cluster = start_cluster({"catalog": CATALOG})
    admit_stream(cluster, viewer="archived")
    before = get_status(cluster)["shards"][0]["sequence"] + 1
    cluster.run_command("fault", "restart", "controller-0", "--disk", "empty")
    wait_until(lambda: b"archived" in (read_archive(cluster, "controller-0", before) or b""))


def test_full_disks_stop_no_admission(start_cluster, network_namespaces):
    cluster = start_cluster({"catalog": CATALOG})
    cluster.run_command("fault", "fill_disk", "controllers")
    stream_ids = [admit_stream(cluster, viewer="v" * 200)["id"][:16] for _ in range(30)]
    wait_until(lambda: b"audit_errors_total 0" not in cluster.send_request("GET", "/metrics").body)
    cluster.run_command("fault", "free_disk", "controllers")
    wait_until(lambda: stream_ids == [
        event["stream"] for event in list_events(cluster) if event.get("cause") == "play"])
