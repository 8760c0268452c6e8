"""A relay answers the TLS handshakes of its viewers before those of new callers."""

import contextlib
import json
import os
import select
import signal
import socket
import ssl
import subprocess
from urllib.parse import urlsplit

import pytest

from api_support import CATALOG, PLAY

VIEWER_IP = "127.0.0.9"
CONNECTION_COUNT = 400
# Neither the oldest nor the newest handshakes include this one.
VIEWER_INDEX = 60


def create_client_hello():
    output = ssl.MemoryBIO()
    session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output,
                                                    server_hostname="relay")
    with pytest.raises(ssl.SSLWantReadError):
        session.do_handshake()
    return output.read()


def measure_viewer_rank(node):
    """Returns how many other handshakes of a backlog `node` answers before the viewer's."""
    url = urlsplit(node["url"])
    hello = create_client_hello()
    with contextlib.ExitStack() as stack:
        poller = stack.enter_context(select.epoll())
        descriptors = []
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            for index in range(CONNECTION_COUNT):
                ip = VIEWER_IP if index == VIEWER_INDEX else f"127.0.{1 + index % 200}.1"
                connection = stack.enter_context(
                    socket.create_connection((url.hostname, url.port), source_address=(ip, 0)))
                connection.sendall(hello)
                poller.register(connection, select.EPOLLIN | select.EPOLLONESHOT)
                descriptors.append(connection.fileno())
        finally:
            os.kill(node["pid"], signal.SIGCONT)
        # epoll returns sockets in the order in which they became readable.
        for rank in range(CONNECTION_COUNT):
            [(descriptor, _)] = poller.poll(30, 1)
            if descriptor == descriptors[VIEWER_INDEX]:
                return rank


def test_backup_relay_prefers_the_address_of_its_viewer(start_cluster):
    cluster = start_cluster({"catalog": CATALOG, "network": {"tls": True},
                             "topology": {"origin_count": 2, "relay_count": 2}}, ["--loopback"])
    play = json.loads(subprocess.run(
        ["curl", "--silent", "--insecure", "--interface", VIEWER_IP, "--json", json.dumps(PLAY),
         cluster.url + "/v1/streams"], check=True, capture_output=True, text=True).stdout)
    [backup] = [node for node in cluster.read_manifest()["nodes"]
                if node["url"] == play["backup_relay_url"]]
    # The relay reads the announcement before this reply, which follows it on the same connection.
    subprocess.run(["curl", "--silent", "--insecure", "--fail", backup["url"] + "/v1/regions"],
                   check=True, capture_output=True)
    assert measure_viewer_rank(backup) < CONNECTION_COUNT / 2
