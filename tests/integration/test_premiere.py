"""Cache fills on a running cluster."""

import re

from api_support import list_events
from harness import send_request, wait_until


def get_fetched_size(cluster, relay):
    metrics = send_request("GET", cluster.get_node(relay)["url"] + "/metrics").body.decode()
    return float(re.search(r"^\w*relay_fetched_bytes_total\S* (\S+)", metrics, re.MULTILINE)[1])


def test_pin_preloads_a_title_that_then_plays_without_origins(start_cluster):
    cluster = start_cluster({"catalog": {"title_count": 2, "duration_s": 8, "mean_rate": "1 Mb/s"}})
    cluster.run_command("pin", "title-1")

    def count_fill_events():
        return sum(event.get("cause") == "cache_fill" for event in list_events(cluster))

    # A start and a completion, for two renditions on three relays.
    wait_until(lambda: count_fill_events() == 2 * 2 * 3)
    fetched_sizes = [get_fetched_size(cluster, f"relay-{index}") for index in range(3)]
    assert min(fetched_sizes) > 1_000_000
    cluster.run_command("play", "title-1")
    assert [get_fetched_size(cluster, f"relay-{index}") for index in range(3)] == fetched_sizes
