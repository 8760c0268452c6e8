"""Relays serve the viewers' calls."""

import contextlib
import http.client
import json
import socket
from urllib.parse import urlsplit

import pytest

from api_support import CATALOG, PLAY, get_reason, get_status
from harness import send_request, wait_until
from media_support import generate_clip


def list_relays(cluster, query=""):
    response = cluster.send_request("GET", "/v1/relays" + query)
    assert response.status == 200, response.body
    return {relay["name"]: relay["url"] for relay in response.json()["relays"]}


def wait_for_relays(cluster, query=""):
    """Returns the URLs of a region's relays, once both are listed."""
    return wait_until(lambda: len(urls := list_relays(cluster, query)) == 2 and urls)


@contextlib.contextmanager
def open_response(method, url, body=None, headers=None):
    """Yields a response whose body has not been read."""
    parts = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=30)) as connection:
        connection.request(method, f"{parts.path}?{parts.query}",
                           body and json.dumps(body), headers or {})
        with connection.getresponse() as response:
            yield response


@pytest.fixture
def start_relays(start_cluster):
    """Returns a function that starts a cluster with two relays in each region."""
    def start(region_count=1, **topology):
        return start_cluster({
            "measure_capacity": False, "catalog": CATALOG,
            "topology": {"origin_count": 2, "relay_count": 2 * region_count,
                         "region_count": region_count, **topology}})
    return start


def test_relay_answers_viewer_requests_as_a_controller_does(start_relays):
    cluster = start_relays()
    relay_url = wait_for_relays(cluster)["relay-1"]
    for path in ("/v1/titles?q=title-1", "/v1/titles/title-0", "/v1/titles/title-0/schedule",
                 "/v1/titles/absent", "/v1/titles/title-0/subtitles/eng.vtt", "/v1/regions",
                 "/v1/controllers", "/v1/relays", "/v1/relays?region=absent", "/v1/streams/1"):
        for method in ("GET", "HEAD"):
            expected = cluster.send_request(method, path)
            actual = send_request(method, relay_url + path)
            assert (actual.status, actual.body) == (expected.status, expected.body), path
            assert actual.headers["Content-Length"] == expected.headers["Content-Length"]

    assert get_reason(send_request("POST", relay_url + "/v1/streams", b"{")) == (
        400, "invalid_request")
    play = send_request("POST", relay_url + "/v1/streams", PLAY, {"Origin": "http://page.invalid"})
    assert (play.status, play.headers["Access-Control-Allow-Origin"]) == (201, "*")
    stream_url = relay_url + play.headers["Location"]
    assert send_request("GET", stream_url).json()["changes"][0]["cause"] == "play"
    assert send_request("PATCH", stream_url, {"paused": True}).json()["state"] == "paused"
    assert send_request("POST", stream_url + "/heartbeat").status == 200
    assert send_request("DELETE", stream_url).status == 204
    assert get_reason(send_request("GET", stream_url)) == (404, "unknown_stream")

    redirect = send_request("GET", relay_url + "/v1/titles/title-0/stream.ts")
    assert redirect.status == 302 and "wavelength_stream" in redirect.headers["Set-Cookie"]


def test_play_replaces_only_a_stream_whose_signed_id_it_names(start_relays):
    cluster = start_relays()
    url = wait_for_relays(cluster)["relay-0"] + "/v1/streams"
    former_id = send_request("POST", url, PLAY).json()["id"]
    forged_id = former_id[:-1] + ("0" if former_id[-1] != "0" else "1")
    for fields, expected in [({"replaces_stream": forged_id}, "unknown_stream"),
                             ({"replaces_stream": former_id[:16]}, "unknown_stream"),
                             ({"replaces_stream": former_id, "title": "absent"}, "unknown_title")]:
        assert get_reason(send_request("POST", url, PLAY | fields)) == (404, expected)
        assert send_request("GET", f"{url}/{former_id}").json()["state"] == "admitted"

    play = send_request("POST", url, PLAY | {"title": "title-1", "replaces_stream": former_id})
    assert play.status == 201
    assert get_reason(send_request("GET", f"{url}/{former_id}")) == (404, "unknown_stream")
    changes = send_request("GET", f"{url}/{play.json()['id']}").json()["changes"]
    assert changes[0]["replaces_stream"] == former_id[:16]


def test_relay_redirects_a_request_with_a_large_reply_to_a_controller(start_relays, tmp_path):
    cluster = start_relays()
    subtitles = tmp_path / "film.en.vtt"
    subtitles.write_text("WEBVTT\n" + f"\n00:00.000 --> 00:01.000\n{'word' * 50}\n" * 6000)
    cluster.run_command("ingest", generate_clip(tmp_path / "film.mp4", 1),
                        "--work-directory", tmp_path / "work")
    relay_url = wait_for_relays(cluster)["relay-0"]
    redirect = send_request("GET", relay_url + "/v1/titles/film/subtitles/en.vtt")
    assert redirect.status == 307
    assert send_request("GET", redirect.headers["Location"]).body == subtitles.read_bytes()


def test_relay_serves_no_operator_request(start_relays):
    cluster = start_relays()
    relay_url = wait_for_relays(cluster)["relay-0"]
    stream_id = send_request("POST", relay_url + "/v1/streams", PLAY).json()["id"]
    headers = {"Authorization": f"Bearer {cluster.operator_token}"}
    for method, path in (("GET", "/v1/resources"), ("GET", "/v1/events"),
                         ("PUT", "/v1/settings/drain/relay-0"),
                         ("POST", f"/v1/streams/{stream_id}/takedown")):
        assert send_request(method, relay_url + path, headers=headers).status == 404, path


def test_play_and_failover_get_media_in_the_reply_of_the_relay_that_was_asked(start_relays):
    cluster = start_relays()
    urls = wait_for_relays(cluster)
    with open_response("POST", urls["relay-1"] + "/v1/streams?with_media=1", PLAY) as response:
        assert (response.status, response.headers["Wavelength-Relay"]) == (200, "relay-1")
        stream = json.loads(response.headers["Wavelength-Stream"])
        assert response.headers["Content-Location"] == stream["relay_media_url"]
        assert response.headers["Wavelength-Backup-Relay-Url"] == urls["relay-0"]
        assert int(response.headers["Wavelength-Call-Time-Us"]) > 0
        first_bytes = response.read(20_000)
        cluster.run_command("fault", "kill", "relay-1")

    query = "?with_media=1&playing=0&playout_us=0&rendition=0&failed_relay=relay-1"
    with open_response("GET", urls["relay-0"] + urlsplit(stream["media_url"]).path + query,
                       headers={"Range": "bytes=10000-"}) as response:
        assert (response.status, response.headers["Wavelength-Relay"]) == (206, "relay-0")
        assert response.headers["Content-Location"].startswith(urls["relay-0"])
        assert response.read(10_000) == first_bytes[10_000:]
    wait_until(lambda: list(list_relays(cluster)) == ["relay-0"])


def stop_on_media_connection(relay_url, stream_id=None):
    """Plays, and sends a stop on that connection. Returns the stream's ID and how the relay
    ended the connection."""
    parts = urlsplit(relay_url)
    with socket.create_connection((parts.hostname, parts.port), timeout=30) as connection:
        body = json.dumps(PLAY)
        connection.sendall(f"POST /v1/streams?with_media=1 HTTP/1.1\r\nHost: relay\r\n"
                           f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        with contextlib.closing(http.client.HTTPResponse(connection)) as response:
            response.begin()
            played_id = json.loads(response.headers["Wavelength-Stream"])["id"]
            response.read(20_000)
            connection.sendall(f"DELETE /v1/streams/{stream_id or played_id} HTTP/1.1\r\n"
                               "Host: relay\r\n\r\n".encode())
            try:
                while connection.recv(1 << 16):
                    pass
            except ConnectionResetError:
                return played_id, "reset"
    return played_id, "closed"


def read_response_header(file):
    """Returns the status and the fields."""
    return int(file.readline().split()[1]), http.client.parse_headers(file)


def read_chunk(file):
    return file.read(int(file.readline(), 16) + 2)[:-2]


def test_relay_ends_its_media_for_a_seek_a_locate_or_a_pause_on_the_same_connection(start_relays):
    parts = urlsplit(wait_for_relays(start_relays())["relay-0"])
    with (socket.create_connection((parts.hostname, parts.port), timeout=30) as connection,
          connection.makefile("rb") as file):
        def send_call(method, target, fields):
            body = json.dumps(fields)
            connection.sendall(f"{method} {target} HTTP/1.1\r\nHost: relay\r\n"
                               f"Content-Length: {len(body)}\r\n\r\n{body}".encode())

        def read_media_start():
            status, headers = read_response_header(file)
            assert status == 200 and "wavelength-pipelining" in headers.get_all("Connection")
            assert read_chunk(file)
            return json.loads(headers["Wavelength-Stream"])

        send_call("POST", "/v1/streams?with_media=1", PLAY)
        path = "/v1/streams/" + read_media_start()["id"]
        for position_s in (300, 100):
            send_call("PATCH", path + "?with_media=1", {"position_s": position_s})
            while read_chunk(file):
                pass
            stream = read_media_start()
            assert position_s - 10 < stream["position_s"] <= position_s
        media_path = urlsplit(stream["media_url"]).path
        connection.sendall(f"GET {media_path}?playing=0&with_media=1 HTTP/1.1\r\n"
                           "Host: relay\r\n\r\n".encode())
        while read_chunk(file):
            pass
        status, headers = read_response_header(file)
        assert status == 200 and "Content-Location" in headers and read_chunk(file)
        send_call("PATCH", path, {"paused": True})
        while read_chunk(file):
            pass
        status, headers = read_response_header(file)
        reply = json.loads(file.read(int(headers["Content-Length"])))
        assert (status, reply["state"]) == (200, "paused")


def test_relay_confirms_only_an_executed_stop_on_a_media_connection(start_relays):
    cluster = start_relays()
    relay_url = wait_for_relays(cluster)["relay-0"]
    stream_id, outcome = stop_on_media_connection(relay_url)
    assert outcome == "closed"
    assert get_reason(cluster.send_request("GET", f"/v1/streams/{stream_id}")) == (
        404, "unknown_stream")

    stream_id, outcome = stop_on_media_connection(relay_url, stream_id="0123")
    assert outcome == "reset"
    assert cluster.send_request("GET", f"/v1/streams/{stream_id}").json()["state"] == "admitted"


def test_relay_redirects_to_another_relay_and_lists_no_drained_one(start_relays):
    cluster = start_relays(region_count=2, shard_count=2)
    other_urls = wait_for_relays(cluster, "?region=region-1")
    relay_url = wait_for_relays(cluster, "?region=region-0")["relay-0"]
    play = send_request("POST", relay_url + "/v1/streams?with_media=1",
                        PLAY | {"region": "region-1"})
    assert play.status == 201 and "Content-Location" not in play.headers
    assert play.json()["relay_media_url"].startswith(other_urls[play.json()["relay"]])

    cluster.run_command("drain", "relay-0")
    wait_until(lambda: list(list_relays(cluster, "?region=region-0")) == ["relay-1"])


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_relay_repeats_a_play_at_the_next_leader(start_relays, action):
    cluster = start_relays()
    relay_url = wait_for_relays(cluster)["relay-0"]
    leader = get_status(cluster)["shards"][0]["leader"]
    cluster.run_command("fault", action, leader)
    play = send_request("POST", relay_url + "/v1/streams", PLAY)
    assert play.status == 201, play.body
    assert send_request("GET", relay_url + play.headers["Location"]).json()["state"] == "admitted"
    if action == "pause":
        cluster.run_command("fault", "resume", leader)


def test_relay_without_a_controller_refuses_calls(start_relays):
    cluster = start_relays()
    relay_url = wait_for_relays(cluster)["relay-0"]
    for node in cluster.read_manifest()["nodes"]:
        if node["role"] == "controller":
            cluster.run_command("fault", "kill", node["name"])
    play = send_request("POST", relay_url + "/v1/streams", PLAY)
    assert get_reason(play) == (503, "not_leader") and play.headers["Retry-After"] == "1"
