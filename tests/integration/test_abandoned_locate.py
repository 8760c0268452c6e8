"""A locate that the network delivers after its client has given up on it."""

import socket
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest

from api_support import CATALOG, admit_stream, select_standby
from harness import send_request


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_abandoned_locate_does_not_replace_the_connection(start_cluster, is_forwarded):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    leader = select_standby(cluster)
    address = urlsplit(cluster.url if is_forwarded else cluster.get_node(leader)["url"])
    stream = admit_stream(cluster, buffer_bytes=512 << 10)
    with urlopen(send_request("GET", stream["media_url"]).headers["Location"], timeout=30) as media:
        media.read(400 << 10)
        with socket.create_connection((address.hostname, address.port)) as connection:
            # The request and the FIN arrive together, as after a partition.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            connection.sendall(f"GET {urlsplit(stream['media_url']).path} HTTP/1.1\r\n"
                               f"Host: {address.netloc}\r\n\r\n".encode())
        assert len(media.read(512 << 10)) == 512 << 10
