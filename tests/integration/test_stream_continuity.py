"""Streams across a rotation, a reused Idempotency-Key and a deep drop."""

import contextlib
import struct
import subprocess

from api_support import CATALOG, PLAY, write_trace
from harness import EXECUTABLE, send_request, wait_until
from media_support import set_egress_caps, wait_for_reservation
from site_support import Site, sign_viewer_token
from test_paused_readers import open_stream


def test_play_that_is_repeated_across_a_rotation_returns_the_same_stream(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack)
        site.start_nodes()
        site.run_command("ingest", write_trace(tmp_path / "film.csv", 2500),
                         "--work-directory", tmp_path / "ingest")
        site.rotate_secret("cluster-secret")

        def request_stream_id():
            with site.open_url(
                    site.url + "/v1/streams", "POST", {"title": "film", "buffer_bytes": 4 << 20},
                    sign_viewer_token(site.read_secret("viewer_key"), "anna"),
                    {"Idempotency-Key": "one key for both attempts"}) as response:
                return response.status == 201 and response.headers["Location"].split("/")[-1][:16]

        first_id = wait_until(request_stream_id)
        site.rotate_secret("cluster-secret")
        assert wait_until(request_stream_id) == first_id


def test_media_url_of_a_stopped_stream_serves_no_later_play_with_the_same_key(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    headers = {"Idempotency-Key": "one key for both plays"}
    first = cluster.send_request("POST", "/v1/streams", PLAY, headers).json()
    assert cluster.send_request("DELETE", f"/v1/streams/{first['id']}").status == 204
    second = cluster.send_request("POST", "/v1/streams", PLAY | {"position_s": 60}, headers)
    assert second.status == 201
    for method in ("GET", "HEAD"):
        former = send_request(method, first["media_url"], headers={"Range": "bytes=50000-"})
        assert former.status == 410
    assert send_request("GET", second.json()["media_url"]).status == 302


def test_cookie_of_a_stopped_stream_serves_no_later_play_with_the_same_key(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    path = "/v1/titles/title-0/stream.ts"
    key = {"Idempotency-Key": "one key for both plays"}
    cookie = cluster.send_request("GET", path, headers=key).headers["Set-Cookie"].split(";")[0]
    assert cluster.send_request("DELETE", f"/v1/streams/{cookie.split('.')[1]}").status == 204
    assert cluster.send_request("GET", path + "?position_s=60", headers=key).status == 302
    former = cluster.send_request("GET", path, headers={"Cookie": cookie, "Range": "bytes=50000-"})
    assert former.status == 410


def test_player_that_is_not_reading_keeps_its_connection_through_a_deep_drop(start_cluster):
    cluster = start_cluster({"catalog": CATALOG, "topology": {"relay_count": 1}}, ["--loopback"])
    response, _ = open_stream(cluster, "paused")
    with response, contextlib.ExitStack() as stack:
        player = subprocess.Popen([EXECUTABLE, "play", "title-1", "--cluster", cluster.directory],
                                  stdin=subprocess.DEVNULL)
        stack.callback(stack.enter_context(player).kill)
        wait_until(lambda: wait_for_reservation(cluster, "paused")["state"] == "paused")
        set_egress_caps(cluster, "PUT", {"rate_bps": 100_000})
        wait_until(lambda: wait_for_reservation(cluster, "paused")["state"] != "paused")
        set_egress_caps(cluster, "DELETE")
        data = response.read(1 << 20)
        indexes, offset = [], 0
        while offset + 8 <= len(data):
            size, index = struct.unpack_from("<II", data, offset)
            indexes.append(index)
            offset += size
        assert len(data) == 1 << 20 and indexes == list(range(len(indexes)))
