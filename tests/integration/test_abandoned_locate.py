"""A locate that the network delivers after its client has given up on it."""

import socket
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest

from api_support import CATALOG, admit_stream, select_standby
from harness import send_request, wait_until


@pytest.mark.parametrize("is_forwarded, has_proxy", [
    (False, False), (True, False),
    pytest.param(False, True, marks=pytest.mark.xfail(
        raises=ConnectionResetError, reason="a TCP proxy's FIN looks like a half-close"))])
def test_abandoned_locate_does_not_replace_the_connection(start_cluster, is_forwarded, has_proxy):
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
            if has_proxy:
                connection.shutdown(socket.SHUT_WR)
                connection.recv(4096)
        assert len(media.read(512 << 10)) == 512 << 10


def test_repeated_locate_does_not_replace_the_connection_after_a_takeover(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    leader = select_standby(cluster)
    stream = admit_stream(cluster, buffer_bytes=512 << 10)
    url = f"{cluster.url}{urlsplit(stream['media_url']).path}?playing=0&playout_us=0&sequence=1"
    with urlopen(send_request("GET", url).headers["Location"], timeout=30) as media:
        media.read(400 << 10)
        cluster.run_command("fault", "kill", leader)
        media.read(256 << 10)
        wait_until(lambda: send_request("GET", url).status == 302)
        assert len(media.read(512 << 10)) == 512 << 10
