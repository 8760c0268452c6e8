"""Stock players whose streams are parked."""

import pytest

from api_support import CATALOG, PLAY, get_reason, write_trace
from harness import send_request, wait_until
from media_support import list_causes, run_ingest, wait_for_reservation
from test_paused_readers import open_stream


def request_continuation(cluster, viewer, cookie):
    return cluster.send_request("GET", f"/v1/titles/title-0/stream.ts?viewer={viewer}",
                                headers=cookie | {"Range": "bytes=10000-"})


@pytest.mark.parametrize("sends_play", [False, True])
def test_refused_play_leaves_a_parked_stream(start_cluster, sends_play):
    admission = {"max_streams_per_viewer": 1}
    cluster = start_cluster({"catalog": CATALOG, "admission": admission}, ["--loopback"])
    response, cookie = open_stream(cluster, "parked")
    with response:
        wait_until(lambda: "pause" in list_causes(cluster, "parked"))
        cluster.run_command("fault", "kill", wait_for_reservation(cluster, "parked")["relay"])
        wait_until(lambda: "vanish" in list_causes(cluster, "parked"))
    if sends_play:
        refusal = cluster.send_request("POST", "/v1/streams", PLAY | {"max_rate_bps": 1000})
        assert get_reason(refusal)[0] in (422, 429)
    assert request_continuation(cluster, "parked", cookie).status == 302


@pytest.mark.parametrize("peers", [[], ["--peer", "viewers"]])
def test_paused_player_continues_after_a_partition_of_its_relay(
        start_cluster, network_namespaces, peers):
    cluster = start_cluster({"catalog": CATALOG})
    response, cookie = open_stream(cluster, "paused")
    with response:
        wait_until(lambda: "pause" in list_causes(cluster, "paused"))
        relay = wait_for_reservation(cluster, "paused")["relay"]
        cluster.run_command("fault", "isolate", relay, *peers)
        wait_until(lambda: "vanish" in list_causes(cluster, "paused"), timeout=60)
        cluster.run_command("fault", "heal", relay)
    assert request_continuation(cluster, "paused", cookie).status == 302


def test_cookie_of_a_parked_stream_answers_probes_and_replays_no_removed_title(
        start_cluster, tmp_path):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    run_ingest(cluster, write_trace(tmp_path / "film.csv", 10_000))
    wait_until(lambda: all(send_request("GET", url + "/v1/titles/film").status == 200
                           for url in cluster.controller_urls))
    response, cookie = open_stream(cluster, "parked", "film")
    with response:
        wait_until(lambda: "pause" in list_causes(cluster, "parked"))
        cluster.run_command("fault", "kill", wait_for_reservation(cluster, "parked")["relay"])
        wait_until(lambda: "vanish" in list_causes(cluster, "parked"))
    path = "/v1/titles/film/stream.ts?viewer=parked"
    assert cluster.send_request("HEAD", path, headers=cookie).status == 302
    assert list_causes(cluster, "parked").count("play") == 1

    run_ingest(cluster, "--remove", "film")
    wait_until(lambda: list_causes(cluster, "parked").count("vanish") == 2)
    assert get_reason(cluster.send_request("GET", path, headers=cookie)) == (404, "unknown_title")
    continuation = cluster.send_request("GET", path, headers=cookie | {"Range": "bytes=10000-"})
    assert continuation.status == 302
