"""What status, the metrics, the alerts and the console show of full and dropped links."""

import pytest
from api_support import CATALOG, PLAY, get_reason, get_status, list_events, request_play
from harness import wait_until
from monitoring_support import (find_entry, list_alert_summaries, make_load_scenario, run_load,
                                scrape_metrics, sum_samples, wait_for_problem)


def fill_cluster(cluster, **fields):
    """Admits streams until one is refused, and returns that reply."""
    while True:
        reply = request_play(cluster, max_wait_s=0, **fields)
        if reply.status != 201:
            return reply


def test_full_origins_rank_first_and_are_the_regions_bottleneck(start_cluster, browser):
    cluster = start_cluster({
        "catalog": CATALOG, "admission": {"max_cache_fraction": 0},
        "topology": {"origin_count": 2, "origin_link": "100 Mb/s", "relay_count": 8,
                     "relay_egress": "40 Mb/s"}})
    browser.open_console(cluster)
    assert fill_cluster(cluster).json()["resource"].startswith("origin-")
    status, samples = get_status(cluster), scrape_metrics(cluster)
    fullest = max(status["resources"], key=lambda resource: resource["demand_fraction"])
    assert fullest["name"].startswith("origin-") and 0.9 < fullest["demand_fraction"] <= 1
    assert fullest["reserved_bps"] < 0.6 * fullest["limit_bps"]
    region = find_entry(status["regions"], "region-0")
    assert region["bottleneck"] == "origins/egress" and region["demand_fraction"] > 0.9
    demand, limit = (sum_samples(samples, f"pool_{amount}_bps", "origins/egress")
                     for amount in ("demand", "limit"))
    assert demand / limit == pytest.approx(region["demand_fraction"], abs=0.1)
    browser.wait_for_text("#region-rows", "% at origins/egress")
    browser.wait_for_text("#resource-rows tr", "origin-")


def test_full_shared_link_is_shown_like_a_nodes_link(start_cluster, browser):
    cluster = start_cluster({"catalog": CATALOG, "admission": {"max_cache_fraction": 0},
                             "link": [{"name": "backbone", "rate": "40 Mb/s"}]})
    browser.open_console(cluster)
    assert fill_cluster(cluster).json()["resource"] == "backbone"
    status, samples = get_status(cluster), scrape_metrics(cluster)
    link = find_entry(status["resources"], "backbone")
    assert link["stream_count"] == status["shards"][0]["stream_count"] > 0
    assert find_entry(status["regions"], "region-0")["bottleneck"] == "backbone"
    assert sum_samples(samples, "resource_reserved_bps", "backbone") > link["limit_bps"] / 3
    browser.wait_for_text("#resource-rows tr", "backbone")
    browser.find_match(".cells a[title^=backbone]").click()
    browser.wait_for_text("#resource-summary", "kept for failover")


def test_link_without_a_known_limit_is_no_bottleneck_and_ranks_last(start_cluster, browser):
    cluster = start_cluster(arguments=["--loopback"])
    link = wait_until(lambda: next((resource for resource in get_status(cluster)["resources"]
                                    if resource["name"] == "site-0/uplink"), None))
    assert not link["shared_link"]["has_known_limit"]
    assert get_status(cluster)["regions"][0]["bottleneck"] != link["name"]
    browser.open_console(cluster)
    browser.find_match("#resource-rows tr")
    browser.wait_for_text("#resource-rows tr:last-child", link["name"])


def test_queue_timeout_is_a_refusal(start_cluster):
    cluster = start_cluster({"catalog": CATALOG, "admission": {"max_cache_fraction": 0},
                             "topology": {"relay_count": 1, "relay_egress": "10 Mb/s"}})
    fill_cluster(cluster, position_s=596)
    reply = cluster.send_request("POST", "/v1/streams", PLAY | {"max_wait_s": 12, "viewer": "late"})
    assert reply.status == 202
    cluster.run_command("cap", "relay-0/egress", "1kb/s")
    answer = cluster.send_request("GET", reply.headers["Location"])
    assert get_reason(answer) == (503, "queue_timeout")
    assert find_entry(get_status(cluster)["refusals"], "queue_timeout relay-0/egress")["count"] == 1
    assert sum_samples(scrape_metrics(cluster), "refusals_total", "queue_timeout") >= 1
    refusal, = list_events(cluster, "--type", "refusal", "--viewer", "late")
    assert (refusal["reason"], refusal["title"]) == ("queue_timeout", "title-0")


@pytest.mark.parametrize("link", ["origin-0/egress", "backbone"])
def test_dropped_link_is_named_with_its_loss_and_viewers(
        start_cluster, network_namespaces, browser, link):
    if link == "backbone":
        # Behind a single origin, its egress would explain the drop as well.
        scenario = make_load_scenario(30, origin_count=3)
        scenario["link"] = [{"name": link, "rate": "100 Mb/s"}]
    else:
        scenario = make_load_scenario(30, origin_count=1, origin_link="100 Mb/s")
    cluster = start_cluster(scenario)
    with run_load(cluster, 30):
        cluster.run_command("fault", "set_capacity", link, "--capacity", "25Mb/s")
        problem = wait_for_problem(cluster, "link_dropped", link, lambda p: p["stream_count"] > 0)
        # The first limit after a drop can be provisional.
        wait_until(lambda: find_entry(get_status(cluster)["resources"], link)["loss_fraction"]
                   == pytest.approx(0.75, abs=0.1))
        assert problem["viewers_by_stream"]
        assert f"FAILING {link}: capacity dropped by" in cluster.run_command("status").stdout
        summaries = list_alert_summaries(cluster, "WavelengthLinkDropped")
        assert any(summary.startswith(f"{link} has lost") and "% of its capacity" in summary
                   and "affects 0" not in summary for summary in summaries), summaries
        changes = [event for event in list_events(cluster, "--type", "stream")
                   if event["cause"] == "capacity_drop"]
        assert link in {event["resource"] for event in changes}

        browser.open_console(cluster)
        browser.wait_for_text("#problems", f"{link}: capacity dropped by")
        browser.wait_for_text("#problems", "; affects ")
        browser.find_match("#problems strong a").click()
        browser.wait_for_text("#resource-summary", "dropped")
        browser.open_console(cluster, "view=events&type=stream")
        browser.wait_for_text("#event-rows", f"because of {link}")

        cluster.run_command("fault", "set_capacity", link, "--capacity", "100Mb/s")
        wait_until(lambda: not find_entry(get_status(cluster)["resources"], link)["dropped"], 60)


def test_cache_fills_are_not_counted_as_streams(start_cluster):
    cluster = start_cluster({"catalog": CATALOG, "admission": {"max_cache_fraction": 0.5}},
                            ["--loopback"])
    cluster.run_command("pin", "title-0")
    wait_until(lambda: any(node["cache_fill_count"] for node in get_status(cluster)["nodes"]))
    status = get_status(cluster)
    for key in ("shards", "regions", "nodes", "resources"):
        assert {entry["stream_count"] for entry in status[key]} == {0}, key


def test_pin_is_refused_if_no_relay_can_cache_it(start_cluster):
    # The two cached renditions of a title take about 90 MiB.
    cluster = start_cluster({"catalog": CATALOG, "admission": {"max_cache_fraction": 0.5},
                             "topology": {"relay_buffer": "256 MiB"}}, ["--loopback"])
    cluster.run_command("pin", "title-0")
    cluster.run_command("pin", "title-0")
    result = cluster.run_command("pin", "title-1", check=False)
    assert result.returncode == 1 and "does not fit" in result.stderr and "128 MiB" in result.stderr
    assert [setting["name"] for setting in get_status(cluster)["settings"]] == ["pin title-0"]


def test_slow_disk_limits_its_origin_and_is_named(start_cluster):
    cluster = start_cluster({"catalog": CATALOG, "admission": {"max_cache_fraction": 0},
                             "topology": {"origin_count": 1, "origin_disk": "60 Mb/s"}})

    def get_limit(name):
        resources = get_status(cluster)["resources"]
        return next((entry["limit_bps"] for entry in resources if entry["name"] == name), None)

    # A host without CPU time discards samples, so it finds the rate later.
    wait_until(lambda: (get_limit("origin-0/disk") or 1e9) < get_limit("origin-0/egress") / 4)
    wait_until(lambda: fill_cluster(cluster).json().get("resource") == "origin-0/disk")
    cluster.run_command("fault", "set_capacity", "origin-0/disk", "--capacity", "30Mb/s")
    wait_for_problem(cluster, "disk_slowed", "origin-0/disk")
    assert "FAILING origin-0/disk: capacity dropped by" in cluster.run_command("status").stdout
    assert any("origin-0/disk" in str(sample) for sample in scrape_metrics(cluster))
