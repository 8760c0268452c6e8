"""The figures of `status` across restarts, without a leader, and for every state of a stream."""

import contextlib

from api_support import CATALOG, PLAY, get_status
from harness import wait_until
from media_support import list_causes, wait_for_reservation
from monitoring_support import scrape_metrics, sum_samples
from test_paused_readers import open_stream


def test_history_and_refusals_outlast_a_restart_of_all_controllers(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])

    def list_sample_times():
        with contextlib.suppress(OSError):
            response = cluster.send_request("GET", "/v1/resources/relay-0/egress", as_operator=True)
            return response.json().get("history", {}).keys()
    cluster.send_request("POST", "/v1/streams", PLAY | {"buffer_bytes": 1})
    refusals = wait_until(lambda: get_status(cluster)["refusals"])
    first_time = min(wait_until(list_sample_times))
    paths = [cluster.directory / f"data/controller-{index}/status" for index in range(2)]
    wait_until(lambda: all(
        (path / "refusals").exists() and list(path.glob("history-*"))
        and refusals[0]["reason"].encode() in (path / "refusals").read_bytes() for path in paths))
    cluster.run_command("fault", "kill", "controllers")
    cluster.run_command("fault", "restart", "controllers")
    wait_until(lambda: first_time in (list_sample_times() or ()))
    wait_until(lambda: get_status(cluster)["shards"][0]["available"])
    assert get_status(cluster)["refusals"] == refusals


def test_parked_stream_is_counted(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    response, _ = open_stream(cluster, "parked")
    with response:
        wait_until(lambda: "pause" in list_causes(cluster, "parked"))
        cluster.run_command("fault", "kill", wait_for_reservation(cluster, "parked")["relay"])
        wait_until(lambda: get_status(cluster)["shards"][0].get("parked_count") == 1)
    assert "1 streams (0 queued, 0 paused, 0 suspended, 1 parked)" in cluster.run_command(
        "status").stdout
    wait_until(lambda: sum_samples(scrape_metrics(cluster), "parked_streams") == 1)
