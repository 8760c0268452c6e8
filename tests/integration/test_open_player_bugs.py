"""Open bugs of stock players whose streams are parked."""

import pytest

from api_support import CATALOG, PLAY, get_reason
from harness import wait_until
from media_support import list_causes, wait_for_reservation
from test_paused_readers import open_stream


def request_continuation(cluster, viewer, cookie):
    return cluster.send_request("GET", f"/v1/titles/title-0/stream.ts?viewer={viewer}",
                                headers=cookie | {"Range": "bytes=10000-"})


@pytest.mark.parametrize("sends_play", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, reason="a play ends a parked stream of its quota before it is planned"))])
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


@pytest.mark.parametrize("peers", [[], pytest.param(["--peer", "viewers"], marks=pytest.mark.xfail(
    strict=True, reason="a silent stock player's stream is ended, not parked"))])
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
