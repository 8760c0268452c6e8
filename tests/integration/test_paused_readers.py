"""Stock players that pause by not reading their connections."""

import http.client
import socket
import time
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

from api_support import CATALOG
from harness import wait_until
from media_support import list_causes, wait_for_reservation


def open_stream(cluster, viewer, title="title-0"):
    """Returns the response of a connection with a small receive buffer, and the cookie header."""
    redirect = cluster.send_request("GET", f"/v1/titles/{title}/stream.ts?viewer={viewer}")
    location = urlsplit(redirect.headers["Location"])
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * 1024)
        connection.settimeout(20)
        connection.connect((location.hostname, location.port))
        connection.sendall(f"GET {location.path} HTTP/1.1\r\nHost: relay\r\n\r\n".encode())
        response = http.client.HTTPResponse(connection)
    response.begin()
    return response, {"Cookie": redirect.headers["Set-Cookie"].split(";")[0]}


def test_paused_player_continues_long_after_its_relay_has_crashed(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    response, cookie = open_stream(cluster, "returning")
    with response:
        data = response.read(20_000)
        wait_until(lambda: "pause" in list_causes(cluster, "returning"))
        cluster.run_command("fault", "kill", wait_for_reservation(cluster, "returning")["relay"])
        wait_until(lambda: "vanish" in list_causes(cluster, "returning"))

    request = Request(f"{cluster.url}/v1/titles/title-0/stream.ts?viewer=returning",
                      headers=cookie | {"Range": "bytes=10000-"})
    with urlopen(request, timeout=30) as continuation:
        assert continuation.read(10_000) == data[10_000:]


def test_viewer_that_vanishes_while_not_reading_is_released(start_cluster, network_namespaces):
    cluster = start_cluster({"catalog": CATALOG})
    response, _ = open_stream(cluster, "asleep")
    with response:
        wait_until(lambda: "pause" in list_causes(cluster, "asleep"))
        time.sleep(8)  # The interval of TCP's window probes doubles meanwhile.
        reservation = wait_for_reservation(cluster, "asleep")
        assert reservation["state"] == "paused"
        cluster.run_command("fault", "isolate", reservation["relay"], "--peer", "viewers")
        wait_until(lambda: "vanish" in list_causes(cluster, "asleep"), timeout=15)
