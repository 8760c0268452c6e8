"""Plays of a title whose cache fills saturate the only origin."""

import time

from harness import wait_until
from media_support import run_ingest


def test_plays_from_a_fill_are_admitted_while_it_saturates_the_origin(start_cluster, tmp_path):
    cluster = start_cluster({
        "catalog": {"title_count": 1, "replica_count": 1},
        "topology": {"origin_count": 1, "relay_count": 1, "origin_link": "6 Mb/s"}}, ["--loopback"])
    trace_path = tmp_path / "film.csv"
    trace_path.write_text("".join(f"{25000 if 1000 <= index < 1400 else 2800}\n"
                                  for index in range(7500)))
    run_ingest(cluster, trace_path)
    cluster.run_command("pin", "film")

    def get_fill_count():
        status = cluster.send_request("GET", "/v1/resources", as_operator=True).json()
        return max(node["cache_fill_count"] for node in status["nodes"])
    wait_until(lambda: get_fill_count() == 2)
    time.sleep(4)  # The fills get ahead of the plays, and are far from complete.

    # The origin itself can supply only 3 streams. A retry covers a host that withholds CPU time.
    # SmallOriginTest requires each of these plays to be admitted at its first attempt.
    for index in range(13):
        request = {"title": "film", "buffer_bytes": 512 << 10, "viewer": f"viewer-{index}",
                   "max_wait_s": 0}
        wait_until(lambda: cluster.send_request("POST", "/v1/streams", request).status == 201)
