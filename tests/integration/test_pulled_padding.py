"""Shows an issue of docs/known-issues.md on real processes. It fails in some runs."""

import pytest


@pytest.mark.xfail(raises=AssertionError, reason="pulled padding can still downgrade a stream")
def test_padding_from_the_only_origin_delays_no_stream(run_bench):
    report = run_bench({
        "duration_s": 10,
        "catalog": {"title_count": 8, "duration_s": 200, "replica_count": 1},
        "topology": {"origin_count": 1, "origin_link": "200 Mb/s", "relay_count": 4,
                     "region_count": 4, "relay_egress": "70 Mb/s", "relay_ingress": "1 Gb/s"},
        "admission": {"max_cache_fraction": 0},
        "load": {"initial_viewer_count": 60, "ramp_s": 6,
                 "region_weights": [1, 1e-6, 1e-6, 1e-6]}})
    assert "capacity_drop" not in report["changes_by_cause"]
