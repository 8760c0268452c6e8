"""Helpers of the tests that call the controllers' HTTP API."""

import json

from harness import wait_until

CATALOG = {"title_count": 4, "duration_s": 600, "mean_rate": "1 Mb/s"}
PLAY = {"title": "title-0", "buffer_bytes": 4 << 20}


def request_play(cluster, **fields):
    """Returns the first reply that does not only wait for a proof."""
    def send_play():
        response = cluster.send_request("POST", "/v1/streams", PLAY | fields)
        return b"has not been measured yet" not in response.body and response
    return wait_until(send_play, timeout=3)


def admit_stream(cluster, **fields):
    response = cluster.send_request("POST", "/v1/streams", PLAY | fields)
    assert response.status == 201, response.body
    return response.json()


def get_reason(response):
    assert response.headers["Content-Type"] == "application/problem+json", response.body
    return response.status, response.json()["reason"]


def get_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


def list_events(cluster, *filters):
    output = cluster.run_command("events", "--all", "--json", *filters).stdout
    return [json.loads(line) for line in output.splitlines()]


def select_standby(cluster):
    """Directs the cluster's requests to a controller that does not lead shard 0.

    Returns the name of the leader.
    """
    leader = get_status(cluster)["shards"][0]["leader"]
    leader_url = cluster.get_node(leader)["url"]
    cluster.url = [url for url in cluster.controller_urls if url != leader_url][-1]
    return leader


def write_trace(path, frame_count=250):
    """Writes a trace of 25 frames a second at 1 Mb/s, and returns `path`."""
    rows = (f"{index / 25},5000,{int(index % 25 == 0)}\n" for index in range(frame_count))
    path.write_text("time_s,size_bytes,keyframe\n" + "".join(rows))
    return path
