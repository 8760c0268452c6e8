"""Viewers that wait for capacity: in the queue, while parked, and in a suspension."""

import contextlib
import socket
import subprocess
import time
from urllib.parse import urlsplit

import pytest

from api_support import CATALOG, admit_stream, get_reason, get_status, request_play
from harness import send_request, wait_until
from media_support import set_egress_caps
from site_support import sign_node_token
from test_kept_connections import wait_for_state

SCENARIO = {"catalog": CATALOG, "topology": {"relay_count": 1}}
STREAM_PATH = "/v1/titles/title-0/stream.ts"
QUEUE_QUERY = "position_s=500&max_wait_s=300"


def fill_relay(cluster):
    """Admits streams that end in 100 s until one more does not fit. Returns their heartbeat."""
    set_egress_caps(cluster, "PUT", {"rate_bps": 4_000_000})
    paths = []
    while (response := request_play(cluster, position_s=500, max_wait_s=0)).status == 201:
        paths.append(f"/v1/streams/{response.json()['id']}/heartbeat")
    return lambda: [cluster.send_request("POST", path) for path in paths]


@pytest.mark.xfail(raises=LookupError, reason="only a decision or a DELETE ends a queued stream")
def test_stock_player_that_leaves_the_queue_is_released(start_cluster):
    cluster = start_cluster(SCENARIO, ["--loopback"])
    address = urlsplit(cluster.url)
    send_heartbeats = fill_relay(cluster)

    def count_queued_streams():
        send_heartbeats()
        return get_status(cluster)["shards"][0]["queued_count"]
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(f"GET {STREAM_PATH}?viewer=queued&{QUEUE_QUERY} HTTP/1.1\r\n"
                           f"Host: {address.netloc}\r\n\r\n".encode())
        wait_until(count_queued_streams)
    deadline = time.monotonic() + 15
    while count_queued_streams():
        if time.monotonic() > deadline:
            raise LookupError("the stream is still queued")
        time.sleep(0.5)


@pytest.mark.xfail(raises=subprocess.CalledProcessError, reason="a queued request gets no byte")
def test_ffmpeg_with_a_read_timeout_waits_in_the_queue(start_cluster):
    """The admitted streams vanish after 9 s."""
    cluster = start_cluster(SCENARIO, ["--loopback"])
    fill_relay(cluster)
    subprocess.run(["ffmpeg", "-v", "quiet", "-rw_timeout", "2000000", "-f", "data", "-i",
                    f"{cluster.url}{STREAM_PATH}?{QUEUE_QUERY}", "-map", "0", "-c", "copy",
                    "-frames", "1", "-f", "null", "-"],
                   stdin=subprocess.DEVNULL, check=True, timeout=60)


def test_resume_of_a_parked_stream_without_capacity_is_a_suspension(start_cluster):
    cluster = start_cluster(SCENARIO, ["--loopback"])
    path = f"/v1/streams/{admit_stream(cluster, viewer='paused')['id']}"
    assert cluster.send_request("PATCH", path, {"paused": True}).status == 200
    set_egress_caps(cluster, "PUT", {"rate_bps": 10_000})
    wait_until(lambda: cluster.send_request("GET", path).json()["state"] == "parked")
    assert get_reason(cluster.send_request("PATCH", path, {"paused": False})) == (503, "suspended")


@pytest.mark.xfail(raises=ChildProcessError, reason="it returns to a relay URL that has expired")
def test_gstreamer_outlasts_a_suspension_after_five_minutes(start_cluster):
    """The URL is signed again with 10 of its 300 s left. GStreamer reconnects after 15 s."""
    cluster = start_cluster(SCENARIO, ["--loopback"])
    response = send_request("GET", f"{cluster.url}{STREAM_PATH}?viewer=suspended")
    prefix, token = response.headers["Location"].rsplit("/", 1)
    fields = f"{token[:32]}{int(token[32:48], 16) - 290_000_000:016x}"
    signature = sign_node_token(cluster.directory, "/node/relay/0/relay-0",
                                f"media:{fields}relay-0")
    command = ["gst-launch-1.0", "-q", "souphttpsrc", f"location={prefix}/{fields}{signature}",
               "!", "fdsink"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as player:
        try:
            assert player.stdout.read(1)
            set_egress_caps(cluster, "PUT", {"rate_bps": 10_000})
            wait_for_state(cluster, "suspended", "suspended")
            with contextlib.suppress(subprocess.TimeoutExpired):
                player.communicate(timeout=20)
                raise ChildProcessError(f"GStreamer has exited with {player.returncode}")
        finally:
            player.kill()
