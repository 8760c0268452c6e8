"""The stream and title API, as viewers use it."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_support import CATALOG, PLAY, admit_stream, get_reason, list_events, request_play
from harness import send_request


def count_plays(cluster, viewer):
    return sum(event.get("cause") == "play" for event in list_events(cluster, "--viewer", viewer))


def test_stream_shows_each_change(cluster):
    stream = admit_stream(cluster)
    path = f"/v1/streams/{stream['id']}"
    assert cluster.send_request("PATCH", path, {"paused": True}).json()["state"] == "paused"
    assert cluster.send_request("PATCH", path, {"paused": False}).json()["state"] == "admitted"
    after_seek = cluster.send_request("PATCH", path, {"position_s": 30}).json()
    assert get_reason(send_request("GET", stream["media_url"])) == (410, "stale_playback")
    redirect = send_request("GET", after_seek["media_url"])
    assert (redirect.status, redirect.headers["Cache-Control"]) == (302, "no-store")

    changes = cluster.send_request("GET", path).json()["changes"]
    assert [change["cause"] for change in changes[:4]] == ["play", "pause", "resume", "seek"]
    assert changes[3]["previous_reservation"] == changes[2]["reservation"]
    assert changes[3]["reservation"]["first_frame_index"] == after_seek["first_frame_index"] > 0
    assert cluster.send_request("DELETE", path).status == 204
    assert get_reason(cluster.send_request("GET", path)) == (404, "unknown_stream")


def test_heartbeat_url_keeps_a_stream_that_never_connected_and_gives_no_media(cluster):
    kept, abandoned = admit_stream(cluster), admit_stream(cluster)
    assert send_request("GET", kept["heartbeat_url"]).status == 410
    for _ in range(3):
        assert send_request("POST", kept["heartbeat_url"]).status == 204
        time.sleep(4)
    states = [cluster.send_request("GET", f"/v1/streams/{stream['id']}").json()["state"]
              for stream in (kept, abandoned)]
    assert states == ["admitted", "parked"]
    assert cluster.send_request("DELETE", f"/v1/streams/{kept['id']}").status == 204


def test_only_the_signed_id_authorizes_calls(cluster):
    stream_id = admit_stream(cluster)["id"]
    for wrong_id in (stream_id[:16], stream_id[:16] + "0" * 32):
        assert cluster.send_request("DELETE", f"/v1/streams/{wrong_id}").status == 404
    assert cluster.send_request("DELETE", f"/v1/streams/{stream_id}").status == 204


def test_idempotency_key_gives_one_stream_on_every_controller(cluster):
    headers = {"Idempotency-Key": "key"}
    body = PLAY | {"viewer": "retry"}
    with ThreadPoolExecutor(8) as pool:
        responses = pool.map(lambda url: send_request("POST", url + "/v1/streams", body, headers),
                             cluster.controller_urls * 4)
        assert len({response.json()["id"] for response in responses}) == 1
    mismatch = cluster.send_request("POST", "/v1/streams", body | {"title": "title-1"}, headers)
    assert get_reason(mismatch) == (422, "idempotency_mismatch")
    assert count_plays(cluster, "retry") == 1


@pytest.mark.parametrize("fields, status, reason, detail", [
    ({"title": "missing"}, 404, "unknown_title", "missing"),
    ({"region": "missing"}, 422, "unknown_region", "missing"),
    ({"buffer_bytes": 1000}, 422, "buffer_too_small", "1000"),
    ({"position_s": 9999}, 422, "position_past_end", "9999"),
    ({"buffer_bytes": "4 MiB"}, 400, "invalid_request", "4 MiB"),
    ({"max_wait": 3}, 400, "invalid_request", "max_wait"),
    ({"viewer": "v" * 100_000}, 413, "request_too_large", "65536"),
])
def test_bad_play_names_its_cause(cluster, fields, status, reason, detail):
    response = cluster.send_request("POST", "/v1/streams", PLAY | fields)
    assert get_reason(response) == (status, reason)
    assert detail in response.json()["detail"]


@pytest.mark.parametrize("keeps_cookies", [False, True])
def test_probes_of_a_stock_player_reserve_one_stream(cluster, keeps_cookies):
    viewer = f"player-{keeps_cookies}"
    cookie = {}
    for method, headers in [("HEAD", {}), ("GET", {"Range": "bytes=0-1"}), ("GET", {})]:
        response = cluster.send_request(
            method, f"/v1/titles/title-0/stream.ts?viewer={viewer}", headers=headers | cookie)
        assert response.status == 302
        if keeps_cookies:
            cookie = {"Cookie": response.headers["Set-Cookie"].split(";")[0]}
    assert count_plays(cluster, viewer) == 1


def test_stock_player_continues_only_with_its_cookie(cluster):
    path = "/v1/titles/title-0/stream.ts?viewer=cookie"
    cookie = {"Cookie": cluster.send_request("GET", path).headers["Set-Cookie"].split(";")[0]}
    byte_range = {"Range": "bytes=5000-"}
    assert cluster.send_request("GET", path, headers=cookie | byte_range).status == 302
    assert get_reason(cluster.send_request("GET", path, headers=byte_range))[0] == 410
    assert count_plays(cluster, "cookie") == 1
    cluster.send_request("GET", path.replace("title-0", "title-1"), headers=cookie)
    assert count_plays(cluster, "cookie") == 2


def test_range_past_the_end_states_the_stream_length(cluster):
    path = "/v1/titles/title-0/stream.ts?viewer=past-end"
    cookie = {"Cookie": cluster.send_request("GET", path).headers["Set-Cookie"].split(";")[0]}
    response = cluster.send_request("GET", path, headers=cookie | {"Range": f"bytes={2**40}-"})
    assert get_reason(response) == (416, "position_past_end")
    end_offset = response.json()["detail"].split()[-1]
    assert response.headers["Content-Range"] == f"bytes */{end_offset}"


def test_titles_are_paged(cluster):
    page = cluster.send_request("GET", "/v1/titles?limit=4&offset=4").json()
    assert [title["id"] for title in page["titles"]] == [f"title-{i}" for i in range(4, 8)]
    assert (page["total_count"], page["next_offset"]) == (10, 8)
    assert "limit" in cluster.send_request("GET", "/v1/titles?limit=0").json()["detail"]


def test_static_files_stay_in_their_directory(cluster):
    assert cluster.send_request("GET", "/static/index.html").status == 200
    assert cluster.send_request("GET", "/static/..%2Fweb%2Findex.html").status == 404


def test_long_poll_ends_with_the_admission(start_cluster):
    cluster = start_cluster({"catalog": CATALOG | {"duration_s": 60},
                             "topology": {"relay_count": 1, "relay_egress": "10 Mb/s"}})
    admitted_paths = []
    while (response := request_play(cluster, max_wait_s=0)).status == 201:
        admitted_paths.append(response.headers["Location"])
    assert get_reason(response) == (503, "no_capacity")
    assert response.json()["resource"] == "relay-0/egress"
    assert int(response.headers["Retry-After"]) >= 1

    body = PLAY | {"max_wait_s": 200}
    while (response := cluster.send_request("POST", "/v1/streams", body)).status == 201:
        admitted_paths.append(response.headers["Location"])
    assert response.status == 202, response.body
    with ThreadPoolExecutor() as pool:
        polls = [pool.submit(send_request, "GET", url + response.headers["Location"])
                 for url in cluster.controller_urls]
        for path in admitted_paths:
            cluster.send_request("DELETE", path)
        assert [poll.result().json()["state"] for poll in polls] == ["admitted"] * 2
