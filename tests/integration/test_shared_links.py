"""A shared link on the regional network. run_bench fails if any promise is broken."""

from collections.abc import Callable
from typing import Any


def test_a_drop_of_an_undeclared_link_is_cleared_without_a_stall(
        run_bench: Callable[[dict[str, Any]], dict[str, Any]]) -> None:
    report = run_bench({
        "duration_s": 18,
        "byte_scale": 1 / 16,
        "network": {"backbone_rtt_ms": 10, "access_rtt_ms": 20, "access_loss": 0.001},
        "catalog": {"title_count": 20, "duration_s": [600, 1800], "mean_rate": "6 Mb/s"},
        "admission": {"max_cache_fraction": 0},
        "topology": {"origin_count": 3, "relay_count": 3, "relay_buffer": "4 GiB",
                     **dict.fromkeys(["origin_link", "relay_ingress", "relay_egress"], "2 Gb/s")},
        "link": [{"name": "backbone-0", "rate": "1 Gb/s", "declared": False}],
        "load": {"initial_viewer_count": 200, "ramp_s": 6, "plays_per_second": 5,
                 "client_buffers": ["12 MiB"]},
        "fault": [{"at_s": 12, "action": "set_capacity", "target": "backbone-0",
                   "capacity": "600 Mb/s"}]})
    assert report["changes_by_cause"]["capacity_drop"] > 0
    assert report["suspended_count"] == 0
