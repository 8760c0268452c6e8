"""Connections that a controller keeps for viewers, whose hosts can vanish without a segment."""

import contextlib
import http.client
import json
import os
from pathlib import Path
from urllib.parse import urlsplit

from api_support import CATALOG, request_play
from harness import wait_until

KEEPALIVE_TIMER = "02"  # In the column "tr" of /proc/net/tcp.


def find_keepalive_delay_s(local_port, remote_port):
    """Returns the time until the socket's next keepalive probe, or None if it sends none."""
    for line in Path("/proc/net/tcp").read_text().splitlines():
        _, local, remote, _, _, timer, *_ = line.split()
        if (local.endswith(f":{local_port:04X}") and remote.endswith(f":{remote_port:04X}")
                and timer.startswith(KEEPALIVE_TIMER)):
            return int(timer.split(":")[1], 16) / os.sysconf("SC_CLK_TCK")
    return None


def test_a_controller_probes_the_idle_connection_of_a_viewer_within_a_minute(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    stream = wait_until(lambda: request_play(cluster).json().get("id"))
    url = urlsplit(cluster.url)
    with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=30)) as connection:
        connection.request("GET", f"/v1/streams/{stream}")
        assert json.load(connection.getresponse())["id"] == stream
        client_port = connection.sock.getsockname()[1]
        assert wait_until(lambda: find_keepalive_delay_s(url.port, client_port)) <= 60
