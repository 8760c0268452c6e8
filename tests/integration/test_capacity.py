"""Capacity measurement on shaped links. run_bench fails if any promise is broken."""

import re

import pytest

BYTE_SCALE = 1 / 16
USABLE_FRACTION = 1448 / 1514 * 0.97
LINK_KEYS = {"origin-0/egress": "origin_link", "relay-0/ingress": "relay_ingress",
             "relay-0/egress": "relay_egress"}


def make_scenario(bottleneck, faults, origin_count=3, **load):
    """More demand than the 1 Gb/s links of the `bottleneck` kind can carry."""
    return {
        "duration_s": faults[-1]["at_s"] + 6,
        "byte_scale": BYTE_SCALE,
        "catalog": {"title_count": 20, "duration_s": [600, 1800], "mean_rate": "6 Mb/s"},
        "admission": {"max_cache_fraction": 0},
        "topology": {"origin_count": origin_count, "relay_count": 4, "relay_buffer": "4 GiB",
                     **dict.fromkeys(LINK_KEYS.values(), "4 Gb/s"), bottleneck: "1 Gb/s"},
        "load": {"initial_viewer_count": 500, "ramp_s": 8, "plays_per_second": 20,
                 "client_buffers": ["12 MiB"], **load},
        "fault": faults,
    }


def list_limit_changes(tmp_path):
    """Returns each new limit as (link, wire rate in Mb/s before byte_scale)."""
    return [(f"{path.stem}/{direction}", float(rate) / BYTE_SCALE / USABLE_FRACTION)
            for path in (tmp_path / "output/logs").iterdir()
            for direction, rate in re.findall(
                r"The (\w+) limit changed from .*? to ([\d.]+)", path.read_text())]


@pytest.mark.parametrize("link", LINK_KEYS)
def test_drop_is_attributed_to_its_link_and_cleared_without_a_stall(run_bench, tmp_path, link):
    drop = {"at_s": 12, "action": "set_capacity", "target": link, "capacity": "600 Mb/s"}
    # Three origins keep a third of each link spare, which can absorb the drop.
    report = run_bench(make_scenario(LINK_KEYS[link], [drop], origin_count=4))
    assert dict(list_limit_changes(tmp_path)) == {link: pytest.approx(600, rel=0.05)}
    assert report["changes_by_cause"]["capacity_drop"] > 0
    assert report["suspended_count"] == 0


def test_relay_that_reaches_only_full_relays_reports_no_drop(run_bench, tmp_path):
    isolation = {"at_s": 10, "action": "isolate", "target": "relay-1", "peers": "origins"}
    scenario = make_scenario("relay_egress", [isolation])
    scenario["topology"]["relay_ingress"] = "1 Gb/s"
    assert run_bench(scenario)["failover_count"] > 0
    assert list_limit_changes(tmp_path) == []


def test_failed_peers_and_slow_viewers_are_not_a_drop(run_bench, tmp_path):
    faults = [{"at_s": at_s, "action": action, "target": target} for at_s, action, target in [
        (9, "pause", "origin-1"), (12, "resume", "origin-1"), (15, "kill", "relay-1")]]
    report = run_bench(
        make_scenario("relay_egress", faults, slow_fraction=0.05, vanish_fraction=0.05))
    assert report["queued_count"] + report["refused_count"] > 0
    assert list_limit_changes(tmp_path) == []
