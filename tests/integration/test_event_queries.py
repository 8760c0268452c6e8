"""Unusual parameters, text and clocks in the audit record, and half-closed requests."""

import http.client
import json
import socket
import subprocess
import unicodedata
from urllib.parse import urlsplit

import pytest
from api_support import CATALOG, list_events
from harness import EXECUTABLE, Cluster, send_request, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("events"), {"catalog": CATALOG},
                 ["--loopback", "--adjustable-clocks"]) as instance:
        yield instance


def admit_when_possible(cluster, viewer):
    def try_play():
        response = cluster.send_request(
            "POST", "/v1/streams", {"title": "title-0", "buffer_bytes": 4 << 20, "viewer": viewer})
        return response.status == 201 and response.json()
    return wait_until(try_play)


def test_offsets_may_move_a_time_out_of_the_calendar(cluster):
    admit_when_possible(cluster, "dated")
    filters = ("--viewer", "dated", "--type", "stream")
    event = list_events(cluster, *filters, "--since", "0001-01-01T00:00:00+01:00",
                        "--until", "9999-12-31T23:59:59-05:00")[0]
    assert event in list_events(cluster, *filters, "--since", event["time"][:-1] + "+00:01")
    assert event not in list_events(cluster, *filters, "--since", event["time"][:-1] + "-00:01")


def test_viewer_text_puts_no_control_character_into_the_terminal(cluster):
    viewer = "anna\u009b2J\u007f\u202e"
    admit_when_possible(cluster, viewer)
    assert list_events(cluster, "--viewer", viewer)[0]["viewer"] == viewer
    for options in ((), ("--json",)):
        output = cluster.run_command("events", "--viewer", viewer, *options).stdout
        assert "anna" in output
        assert not {"Cc", "Cf"} & set(map(unicodedata.category, output.replace("\n", "")))


def test_half_closed_request_is_answered_by_every_controller(cluster):
    for url in map(urlsplit, cluster.controller_urls):
        stream_id = admit_when_possible(cluster, "half-closed")["id"]
        with socket.create_connection((url.hostname, url.port), 30) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            connection.sendall(
                f"POST /v1/streams/{stream_id}/heartbeat HTTP/1.1\r\nHost: x\r\n\r\n".encode())
            connection.shutdown(socket.SHUT_WR)
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert response.status == 200, response.read()


def test_relay_serves_a_half_closed_request(cluster):
    media_url = admit_when_possible(cluster, "half-closed")["media_url"]
    url = urlsplit(wait_until(lambda: send_request("GET", media_url).headers["Location"]))
    with socket.create_connection((url.hostname, url.port), 30) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        connection.sendall(f"GET {url.path}?{url.query} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        connection.shutdown(socket.SHUT_WR)
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert len(response.read(100_000)) == 100_000


def test_follow_prints_only_new_events_although_the_clocks_differ(cluster, tmp_path):
    admit_when_possible(cluster, "earlier")
    for name in ("controller-0", "controller-1"):
        cluster.run_command("fault", "jump_clock", name, "--offset=-3600")
    path = tmp_path / "events"
    command = [EXECUTABLE, "events", "--follow", "--json", "--cluster", cluster.directory]
    with path.open("w") as output, subprocess.Popen(command, stdout=output) as follower:
        try:
            play = {"title": "absent", "buffer_bytes": 4 << 20, "viewer": "new"}
            wait_until(lambda: cluster.send_request("POST", "/v1/streams", play)
                       and '"new"' in path.read_text())
        finally:
            follower.terminate()
    events = map(json.loads, path.read_text().split("\n")[:-1])
    assert not [event for event in events if event.get("cause") == "play"]
