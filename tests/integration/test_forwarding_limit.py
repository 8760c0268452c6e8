"""Plays that wait in the queue leave a standby able to forward other calls."""

import contextlib
import resource
import selectors
import socket
from urllib.parse import urlsplit

from api_support import PLAY, select_standby
from harness import wait_until
from media_support import run_ingest

MAX_FORWARDED_PLAY_COUNT = 2048
SCENARIO = {"catalog": {"title_count": 1, "duration_s": 100, "mean_rate": "2 Mb/s"},
            "topology": {"relay_count": 1, "relay_egress": "400 Mb/s"},
            "admission": {"max_cache_fraction": 0, "max_cpu_load": 1}}


def test_waiting_plays_do_not_block_the_calls_of_admitted_viewers(start_cluster, tmp_path):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(SCENARIO, ["--loopback"])
    trace = tmp_path / "tiny.csv"
    trace.write_text("time_s,size_bytes,keyframe\n" + "".join(
        f"{index / 25},50,{int(index % 25 == 0)}\n" for index in range(2500)))
    run_ingest(cluster, trace)
    select_standby(cluster)
    paths, queued_count = [], 0
    while queued_count < 10:
        response = cluster.send_request("POST", "/v1/streams", PLAY | {"max_wait_s": 300})
        queued_count += response.status == 202
        if response.status == 201:
            paths.append(response.headers["Location"])

    address = urlsplit(cluster.url)
    with contextlib.ExitStack() as stack, selectors.DefaultSelector() as selector:
        for _ in range(MAX_FORWARDED_PLAY_COUNT + 1):
            connection = stack.enter_context(
                socket.create_connection((address.hostname, address.port)))
            connection.sendall(
                b"GET /v1/titles/tiny/stream.ts?max_wait_s=300 HTTP/1.1\r\nHost: host\r\n\r\n")
            selector.register(connection, selectors.EVENT_READ)
        wait_until(lambda: selector.select(0))  # The first answer is normally that of the limit.
        # The stream may have been released meanwhile. Only the leader can say so.
        assert cluster.send_request("POST", paths[-1] + "/heartbeat").status in (200, 404)
        assert cluster.send_request("POST", paths[0] + "/takedown", as_operator=True).status in (
            204, 404)
