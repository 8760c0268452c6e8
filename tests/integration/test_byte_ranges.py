"""A Range is answered with the bytes of the playback that it belongs to, or refused."""

import http.cookiejar
import urllib.request

import pytest

from api_support import admit_stream, get_reason
from harness import send_request


def get_cookie(response):
    return {"Cookie": response.headers["Set-Cookie"].split(";")[0]}


@pytest.mark.parametrize("keeps_cookies", [False, True])
@pytest.mark.parametrize("offset", [1000, 500_000])
def test_resumed_download_is_refused_after_a_head(cluster, keeps_cookies, offset):
    path = f"/v1/titles/title-0/stream.ts?viewer=download-{keeps_cookies}-{offset}"
    head = cluster.send_request("HEAD", path)
    assert head.status == 302
    headers = {"Range": f"bytes={offset}-"} | (get_cookie(head) if keeps_cookies else {})
    assert get_reason(cluster.send_request("GET", path, headers=headers)) == (410, "stale_playback")


def test_player_continues_after_the_bytes_of_its_probes(cluster):
    path = "/v1/titles/title-0/stream.ts?viewer=prober"
    cookie = {}
    for byte_range in ["0-4095", "900000-900099", "4096-8191", "8192-"]:
        response = cluster.send_request(
            "GET", path, headers=cookie | {"Range": f"bytes={byte_range}"})
        assert response.status == 302
        cookie = get_cookie(response)


@pytest.mark.parametrize("method, headers", [("HEAD", {}), ("GET", {"Range": "bytes=5000-5999"})])
def test_probe_of_a_replaced_media_url_is_refused(cluster, method, headers):
    stream = admit_stream(cluster)
    assert send_request(method, stream["media_url"], headers=headers).status == 302
    seek = cluster.send_request("PATCH", f"/v1/streams/{stream['id']}", {"position_s": 20}).json()
    assert send_request(method, stream["media_url"], headers=headers).status == 410
    assert send_request(method, seek["media_url"], headers=headers).status == 302


def test_bounded_range_states_no_length_that_a_switch_can_change(cluster):
    def open_range(byte_range):
        return urllib.request.urlopen(urllib.request.Request(
            admit_stream(cluster)["media_url"], headers={"Range": f"bytes={byte_range}"}))

    with open_range("0-") as response:
        assert response.headers["Content-Length"] is None
    with open_range(f"0-{2**40}") as response:
        assert response.headers["Content-Length"] is None
        last_offset, total = response.headers["Content-Range"].split("-")[1].split("/")
        assert int(last_offset) == int(total) - 1
    with open_range("0-99999") as response:
        assert len(response.read()) == 100_000
    with open_range("0-99") as response:
        assert response.headers["Content-Length"] == "100"


def test_position_past_the_end_is_no_unsatisfiable_range(cluster):
    response = cluster.send_request("GET", "/v1/titles/title-0/stream.ts?position_s=9999")
    assert get_reason(response) == (422, "position_past_end")


def test_reconnection_keeps_the_other_cookies_of_a_full_jar(cluster):
    jar = http.cookiejar.CookieJar()
    opener = urllib.request.build_opener(urllib.request.HTTPCookieProcessor(jar))
    urls = [f"{cluster.url}/v1/titles/title-1/stream.ts?viewer=jar-{index}" for index in range(24)]
    responses = [opener.open(url) for url in urls]
    names = {cookie.name for cookie in jar}
    assert len(names) == 24
    for url in urls[:2]:
        opener.open(url).close()
        assert {cookie.name for cookie in jar} == names
    for response in responses:
        response.close()


def test_changes_omit_a_former_stream_with_the_same_key(cluster):
    def request_play(title):
        body = {"title": title, "buffer_bytes": 4 << 20}
        reply = cluster.send_request("POST", "/v1/streams", body, {"Idempotency-Key": "reused"})
        return reply.headers["Location"]

    assert cluster.send_request("DELETE", request_play("title-0")).status == 204
    changes = cluster.send_request("GET", request_play("title-1")).json()["changes"]
    causes = [change["cause"] for change in changes]
    assert causes[0] == "play" and "stop" not in causes
