"""Sends each request that docs/set-top-protocol.md prescribes."""

import itertools
import re
import secrets
import socket
import time
from urllib.parse import urlsplit

import pytest

from api_support import CATALOG, PLAY, get_reason
from harness import REPOSITORY, Cluster, send_request, wait_until

PAGE = (REPOSITORY / "docs/set-top-protocol.md").read_text()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    scenario = {"catalog": CATALOG | {"duration_s": 900},
                "topology": {"relay_count": 2, "relay_egress": "20 Mb/s"},
                "admission": {"max_queue_wait_s": 1000}}
    with Cluster(tmp_path_factory.mktemp("cluster"), scenario) as small_cluster:
        yield small_cluster


class SetTop:
    """One stream. It numbers every call, and sends each to both controllers, as a retry does."""

    def __init__(self, cluster, **fields):
        self.cluster = cluster
        self.sequences = itertools.count(1)
        self.reply = self.send_call("POST", "/v1/streams", PLAY | fields,
                                    {"Idempotency-Key": secrets.token_hex(16)})
        self.stream = self.reply.json()
        self.path = f"/v1/streams/{self.stream['id']}"

    def send_call(self, method, path, body=None, headers=None):
        sequence = next(self.sequences)
        if body is not None:
            body = body | {"sequence": sequence}
        elif "/media/" in path:
            path += f"&sequence={sequence}"
        responses = [send_request(method, url + path, body, headers)
                     for url in self.cluster.controller_urls]
        assert method == "DELETE" or len({response.status for response in responses}) == 1
        return responses[0]

    def locate_media(self, query, offset=0):
        path = f"{urlsplit(self.stream['media_url']).path}?{query}"
        return self.send_call("GET", path, headers={"Range": f"bytes={offset}-"})


def receive_bytes(location, offset):
    """Requests `location`, and returns the number of body bytes in the first 10 KiB."""
    parts = urlsplit(location)
    with socket.create_connection((parts.hostname, parts.port), timeout=30) as connection:
        target = location.split(parts.netloc, 1)[1]
        connection.sendall(
            f"GET {target} HTTP/1.1\r\nHost: a\r\nRange: bytes={offset}-\r\n\r\n".encode())
        header, body = connection.makefile("rb").read(10 << 10).split(b"\r\n\r\n", 1)
    assert re.match(rb"HTTP/1.1 20[06]", header) and b"Wavelength-Clock-Us" in header, header
    return len(body)


def test_play_locate_recover_pause_seek_and_stop(cluster):
    set_top = SetTop(cluster, position_s=750)
    assert set_top.reply.status == 201
    playout_us = round(set_top.stream["position_s"] * 1e6)
    redirect = set_top.locate_media(f"playout_us={playout_us}&playing=0")
    assert redirect.status == 302
    offset = receive_bytes(redirect.headers["Location"], 0)

    heartbeat = set_top.send_call("POST", set_top.path + "/heartbeat", {})
    assert "connected" in heartbeat.json()
    position = f"playout_us={playout_us}&rendition={set_top.stream['rendition']}"
    failed_relay = redirect.headers["Wavelength-Relay"]
    redirect = set_top.locate_media(f"{position}&playing=1&failed_relay={failed_relay}", offset)
    assert redirect.status == 302
    assert send_request("POST", redirect.headers["Location"]).status // 100 == 2

    pause = {"paused": True, "offset_bytes": offset, "playout_us": playout_us,
             "rendition": set_top.stream["rendition"]}
    assert set_top.send_call("PATCH", set_top.path, pause).json()["state"] == "paused"
    assert set_top.send_call("POST", set_top.path + "/heartbeat").status == 200
    assert set_top.locate_media(f"{position}&playing=0", offset).status == 302

    seek = set_top.send_call("PATCH", set_top.path, {"position_s": 12.5})
    assert set_top.locate_media(f"{position}&playing=0", offset).status == 410
    set_top.stream = seek.json()
    assert set_top.locate_media("playing=0").status == 302
    assert set_top.locate_media(f"{position}&playing=1", 1 << 40).status == 416

    report = {"startup_s": 0.8, "stall_count": 1, "stall_s": 0.25}
    assert set_top.send_call("POST", set_top.path + "/heartbeat", report).status == 200
    assert set_top.send_call("DELETE", set_top.path, report).status == 204
    assert get_reason(set_top.locate_media("playing=0")) == (404, "unknown_stream")


def test_play_and_seek_without_a_locate(cluster):
    # A reply that the machine has delayed has no relay_media_url.
    def send_until_located(method, path, body):
        def send_call():
            stream = cluster.send_request(method, path, body).json()
            return stream if "relay_media_url" in stream else None
        return wait_until(send_call)

    stream = send_until_located("POST", "/v1/streams", PLAY)
    assert receive_bytes(stream["relay_media_url"], 0) > 0
    assert not stream["relay_media_url"].startswith(stream["backup_relay_url"] + "/")
    path = f"/v1/streams/{stream['id']}"
    seek = send_until_located("PATCH", path, {"position_s": 100})
    assert receive_bytes(seek["relay_media_url"], 0) > 0
    assert get_reason(send_request("GET", stream["relay_media_url"])) == (410, "stale_token")
    assert cluster.send_request("DELETE", path).status == 204


def test_polls_of_a_queued_stream_wait_as_long_as_the_page_states(cluster):
    # Until some viewer has stopped early, the forecast is the duration of a title.
    set_tops = [SetTop(cluster, max_wait_s=1000)]
    while set_tops[-1].reply.status == 201:
        set_tops.append(SetTop(cluster, max_wait_s=1000))
    assert set_tops[-1].reply.status == 202

    waits = re.findall(r"max_wait_s=([0-9.]+)", PAGE)
    assert "0.5" in waits
    for wait in waits:
        start_time = time.monotonic()
        poll = cluster.send_request("GET", f"{set_tops[-1].path}?changes=0&max_wait_s={wait}")
        assert poll.status == 200, poll.body
        assert poll.json()["state"] != "queued" or time.monotonic() - start_time >= float(wait)
    for wait in ("-1", "nan", "inf", "1e99", "soon"):
        assert cluster.send_request("GET", f"{set_tops[-1].path}?max_wait_s={wait}").status == 400
    for set_top in set_tops:
        cluster.send_request("DELETE", set_top.path)
