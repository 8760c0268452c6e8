"""What status, the metrics, the alerts and the console show of failed nodes and takeovers."""

import time

import pytest
from api_support import PLAY, admit_stream, get_status, select_standby
from harness import wait_until
from monitoring_support import (find_entry, list_alert_summaries, make_load_scenario, run_load,
                                scrape_metrics, sum_samples, wait_for_problem)

ORIGIN_PATH = "/v1/resources/origin-0/egress"
RELAY_PATH = "/v1/resources/relay-0/egress"


def fetch_json(cluster, path):
    response = cluster.send_request("GET", path, as_operator=True)
    assert response.status == 200, response.body
    return response.json()


def list_past_use(cluster):
    history = fetch_json(cluster, RELAY_PATH)["history"]
    return {unix_time: sample["used_bps"] for unix_time, sample in history.items()
            if sample["used_bps"] > 10**6}


def test_dead_nodes_are_shown_with_their_viewers_and_without_capacity(start_cluster, browser):
    cluster = start_cluster(make_load_scenario(12, relay_count=2, origin_count=3))
    with run_load(cluster, 12):
        wait_until(lambda: all(resource["used_bps"] > 10**5
                               for resource in get_status(cluster)["resources"]
                               if resource["name"] in ("relay-0/egress", "origin-0/egress")))
        wait_until(lambda: "FAILING" not in cluster.run_command("status").stdout)
        counts = {}
        for name in ("origin-0", "relay-0"):
            counts[name] = find_entry(get_status(cluster)["nodes"], name)["stream_count"]
            cluster.run_command("fault", "kill", name)
            wait_until(lambda: find_entry(get_status(cluster)["nodes"], name)["stream_count"] == 0)
            problem = wait_for_problem(cluster, "node_down", f"{name}/egress")
            assert problem["stream_count"] == counts[name] > 0
            link = find_entry(get_status(cluster)["resources"], f"{name}/egress")
            assert link["used_bps"] == link["measured_bps"] == link["limit_bps"] == 0

        wait_for_problem(cluster, "streams_unprotected", "region-0",
                         lambda problem: problem["stream_count"] == 12)
        wait_for_problem(cluster, "titles_under_replicated", "catalog")
        leader = select_standby(cluster)
        for name in (leader, "store-2"):
            cluster.run_command("fault", "kill", name)
        wait_for_problem(cluster, "controller_down", leader)
        wait_for_problem(cluster, "store_down", "store-2")
        problem = wait_for_problem(cluster, "node_down", "relay-0/egress")
        assert problem["stream_count"] == counts["relay-0"]

        assert (f"relay-0/egress: node_down, which affects {counts['relay-0']} viewers"
                in list_alert_summaries(cluster, "WavelengthNodeFailing"))
        assert list_alert_summaries(cluster, "WavelengthTitlesUnderReplicated") == [
            "10 titles have too few intact replicas"]
        browser.open_console(cluster)
        for text in (f"relay-0/egress: node down; affects {counts['relay-0']} viewers",
                     f"{leader}: controller down", "store-2: store down", "unprotected",
                     "10 of 10 titles are under-replicated"):
            browser.wait_for_text("#problems", text)
        browser.wait_for_text("#region-rows", "1 / 2")


def test_figures_survive_takeovers_and_the_console_shows_their_age(start_cluster, browser):
    cluster = start_cluster(make_load_scenario(12, origin_count=1, relay_count=1))
    with run_load(cluster, 12):
        cluster.send_request("POST", "/v1/streams", PLAY | {"buffer_bytes": 1})
        past_use = wait_until(lambda: list_past_use(cluster))
        refusals = get_status(cluster)["refusals"]
        assert refusals
        for _ in range(2):
            leader = select_standby(cluster)
            browser.get(f"{cluster.get_node(leader)['url']}/console#token={cluster.operator_token}")
            browser.wait_for_text("#age", "Updated")
            # The standby has copied the samples up to the first of two later ones.
            sample_count = len(list_past_use(cluster))
            wait_until(lambda: len(list_past_use(cluster)) >= sample_count + 2)
            cluster.run_command("fault", "kill", leader)

            def has_new_leader():
                status = fetch_json(cluster, "/v1/resources")
                assert {node["availability"] for node in status["nodes"]} == {"up"}
                assert find_entry(status["resources"], "relay-0/egress")["used_bps"] > 0
                return status["shards"][0]["available"]
            wait_until(has_new_leader)
            assert past_use.items() <= list_past_use(cluster).items()
            assert get_status(cluster)["refusals"] == refusals
            browser.wait_for_text("#problems", f"{leader}: controller down")
            cluster.run_command("fault", "restart", leader)
            wait_until(lambda: all(node["availability"] == "up"
                                   for node in get_status(cluster)["control_nodes"]))

    assert list_alert_summaries(cluster, "WavelengthNotAdmitting") == []
    cluster.run_command("fault", "kill", "controllers")
    browser.wait_for_text("#age", "Out of date: last updated")
    assert list_alert_summaries(cluster, "WavelengthNotAdmitting") == ["No controller responds"]


def test_two_shards_count_an_origin_once_and_one_can_be_down(start_cluster, browser):
    cluster = start_cluster(
        make_load_scenario(16, origin_count=1, relay_count=4, region_count=2, shard_count=2))
    with run_load(cluster, 16):
        def matches_origins_counter():
            def read_sent_bytes():
                return sum_samples(scrape_metrics(cluster), "origin_sent_bytes_total")
            start_time, start_bytes, rates = time.monotonic(), read_sent_bytes(), []
            while len(rates) < 20:
                rates.append(fetch_json(cluster, ORIGIN_PATH)["used_bps"])
                time.sleep(0.1)
            sent_rate = 8 * (read_sent_bytes() - start_bytes) / (time.monotonic() - start_time)
            return sent_rate > 0 and sum(rates) / len(rates) == pytest.approx(sent_rate, rel=0.2)
        wait_until(matches_origins_counter)
    intervals = {fetch_json(cluster, path)["forecast_interval_s"]
                 for path in (ORIGIN_PATH, RELAY_PATH)}
    assert len(intervals) == 1
    cluster.run_command("cap", "origin-0/egress", "500Mb/s")
    status = get_status(cluster)
    assert [setting["rate_bps"] for setting in status["settings"]] == [500 * 10**6]
    assert status["catalog"]["title_count"] == 10
    assert [region["name"] for region in status["regions"]] == ["region-0", "region-1"]

    admit_stream(cluster, region="region-0", viewer="survivor")
    for name in ("controller-2", "controller-3"):
        cluster.run_command("fault", "kill", name)
    wait_for_problem(cluster, "shard_unreachable", "shard-1")
    result = cluster.run_command("events", "--viewer", "survivor")
    assert "cause=play" in result.stdout and "shard 1" in result.stderr
    browser.open_console(cluster, "view=events&viewer=survivor")
    browser.wait_for_text("#event-rows", "survivor")
    browser.wait_for_text("#event-warning", "shard 1")
    assert wait_until(lambda: list_alert_summaries(cluster, "WavelengthNotAdmitting")) == [
        "Shard 1 cannot write its log"]

    result = cluster.run_command("takedown", "title-1", check=False)
    assert result.returncode == 1 and "repeat the command" in result.stderr
    cluster.run_command("fault", "restart", "controller-2")
    play = {"title": "title-1", "region": "region-1", "buffer_bytes": 4 << 20}
    wait_until(lambda: cluster.send_request("POST", "/v1/streams", play).status == 410)
    wait_until(lambda: all(
        problem["kind"] != "settings_missing" for problem in get_status(cluster)["problems"]))
