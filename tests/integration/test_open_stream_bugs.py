"""Known issues of streams. Each test raises PromiseBrokenError where the bug shows."""

import contextlib
import subprocess

import pytest

from api_support import CATALOG, PLAY, write_trace
from harness import EXECUTABLE, send_request, wait_until
from media_support import set_egress_caps, wait_for_reservation
from site_support import Site, sign_viewer_token
from test_paused_readers import open_stream


class PromiseBrokenError(Exception):
    pass


@pytest.mark.xfail(raises=PromiseBrokenError, strict=True,
                   reason="IDs derive only from the current secret")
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
        if wait_until(request_stream_id) != first_id:
            raise PromiseBrokenError


@pytest.mark.xfail(raises=PromiseBrokenError, strict=True,
                   reason="the key alone determines the stream's ID")
def test_media_url_of_a_stopped_stream_serves_no_later_play_with_the_same_key(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    headers = {"Idempotency-Key": "one key for both plays"}
    first = cluster.send_request("POST", "/v1/streams", PLAY, headers).json()
    assert cluster.send_request("DELETE", f"/v1/streams/{first['id']}").status == 204
    second = cluster.send_request("POST", "/v1/streams", PLAY | {"position_s": 60}, headers)
    assert second.status == 201
    if send_request("GET", first["media_url"], headers={"Range": "bytes=50000-"}).status == 302:
        raise PromiseBrokenError


@pytest.mark.xfail(raises=PromiseBrokenError, strict=True,
                   reason="parking a stream closes its connection")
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
        try:
            assert len(response.read(1 << 20)) == 1 << 20
        except ConnectionResetError as error:
            raise PromiseBrokenError from error
