"""Plays of a title whose cache fills saturate the only origin."""

import time

import pytest

from media_support import run_ingest


@pytest.mark.xfail(raises=AssertionError, reason="the relay's ingress is not measured")
def test_plays_from_a_fill_are_admitted_while_it_saturates_the_origin(start_cluster, tmp_path):
    cluster = start_cluster({
        "catalog": {"title_count": 1, "replica_count": 1},
        "topology": {"origin_count": 1, "relay_count": 1, "origin_link": "6 Mb/s"}}, ["--loopback"])
    trace_path = tmp_path / "film.csv"
    trace_path.write_text("".join(f"{25000 if 1000 <= index < 1400 else 2800}\n"
                                  for index in range(7500)))
    run_ingest(cluster, trace_path)
    cluster.run_command("pin", "film")
    time.sleep(4)  # The refusal needs fills that have started and are far from complete.
    for index in range(13):
        response = cluster.send_request("POST", "/v1/streams", {
            "title": "film", "buffer_bytes": 512 << 10, "viewer": f"viewer-{index}",
            "max_wait_s": 0})
        assert response.status == 201, response.body
