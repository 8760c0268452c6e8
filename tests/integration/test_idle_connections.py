"""Callers of nodes whose descriptors are taken by connections that send no complete request."""

import contextlib
import resource
import socket
from urllib.parse import urlsplit

from api_support import CATALOG, admit_stream
from harness import send_request

DESCRIPTOR_LIMIT = 600
OPENINGS = (b"", b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n", b"GET /healthz HTT")


def open_idle_connections(stack, url):
    parts = urlsplit(url)
    for index in range(DESCRIPTOR_LIMIT + 300):
        connection = stack.enter_context(socket.create_connection((parts.hostname, parts.port)))
        connection.sendall(OPENINGS[index % len(OPENINGS)])


def test_a_viewer_plays_although_every_node_is_past_its_descriptor_limit(start_cluster, tmp_path):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster({"catalog": CATALOG | {"duration_s": 3},
                             "topology": {"origin_count": 2, "relay_count": 2}})
    nodes = [node for node in cluster.read_manifest()["nodes"] if node["role"] != "store"]
    with contextlib.ExitStack() as stack:
        for node in nodes:
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
            open_idle_connections(stack, node["url"])
        for node in nodes:
            assert send_request("GET", node["url"] + "/healthz").status == 200, node["name"]
        for cluster.url in cluster.controller_urls:
            admit_stream(cluster)
        cluster.run_command("play", "title-0", "--output", tmp_path / "title.ts")
