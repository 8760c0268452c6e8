"""Settings hold in every shard, and a command states an outcome that is not complete."""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

import pytest

from api_support import (CATALOG, PLAY, admit_stream, get_reason, get_status, list_events,
                         select_standby, write_trace)
from harness import send_request, wait_until

TWO_SHARDS = {"catalog": CATALOG,
              "topology": {"relay_count": 4, "region_count": 2, "shard_count": 2}}


def list_logged_settings(cluster, shard):
    status = cluster.send_request("GET", f"/v1/resources?shard={shard}", as_operator=True).json()
    return sorted(setting["name"] for setting in status.get("settings", []))


def list_problem_kinds(cluster):
    return [problem["kind"] for problem in get_status(cluster)["problems"]]


def test_shard_that_missed_commands_applies_them_before_its_first_play(start_cluster):
    cluster = start_cluster(TWO_SHARDS, ["--loopback"])
    cluster.run_command("takedown", "title-2")
    for name in ("controller-2", "controller-3"):
        cluster.run_command("fault", "kill", name)
    response = cluster.send_request("PUT", "/v1/settings/takedown/title-0", as_operator=True)
    assert (response.status, response.json()["outcome"]) == (503, "partial")
    result = cluster.run_command("takedown", "title-2", "--undo", check=False)
    assert result.returncode == 1 and "recorded, but not yet in force" in result.stderr
    # Only the stopped shard knows this relay.
    result = cluster.run_command("drain", "relay-3", check=False)
    assert result.returncode == 1 and "the outcome is unknown" in result.stderr

    cluster.run_command("fault", "restart", "controller-2")
    play = PLAY | {"region": "region-1"}
    replies = iter(lambda: cluster.send_request("POST", "/v1/streams", play), None)
    assert wait_until(lambda: (reply := next(replies)).status != 503 and reply).status == 410
    assert list_logged_settings(cluster, 1) == ["takedown title-0"]


def test_former_leader_does_not_repeat_an_undo_after_a_later_takedown(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    path = "/v1/settings/takedown/title-0"
    cluster.run_command("takedown", "title-0")
    for _ in range(3):
        leader = select_standby(cluster)
        node = cluster.get_node(leader)
        # The leader is paused while it waits for the store with the forwarded undo.
        cluster.run_command("fault", "pause", "stores")
        with ThreadPoolExecutor() as pool:
            pool.submit(cluster.send_request, "DELETE", path, as_operator=True)
            cluster.run_command("fault", "pause", leader)
            cluster.run_command("fault", "resume", "stores")
        wait_until(lambda: cluster.send_request("PUT", path, as_operator=True).status == 204)
        cluster.run_command("fault", "resume", leader)
        wait_until(lambda: send_request("GET", node["url"] + "/v1/leader").json()[
            "leader"] == get_status(cluster)["shards"][0]["leader"])
        time.sleep(1)  # The leader would copy an undo from the store within 250 ms.
        assert "takedown title-0" in list_logged_settings(cluster, 0)


def test_every_shard_has_the_settings_of_relays_and_regions(start_cluster):
    cluster = start_cluster(TWO_SHARDS, ["--loopback"])
    cluster.run_command("close", "region-1")
    # As after a reverse proxy, which decodes the slash.
    assert cluster.send_request("PUT", "/v1/settings/cap/relay-0/egress", {"rate_bps": 5000000},
                                as_operator=True).status == 204
    result = cluster.run_command("revoke", "retired-relay")
    assert "no relay or origin has registered as retired-relay" in result.stderr
    for shard in (0, 1):
        assert list_logged_settings(cluster, shard) == [
            "cap relay-0/egress", "close region-1", "revoke retired-relay"]
    for arguments in (("revoke", "controller-0"), ("revoke", "a b"), ("revoke", ""),
                      ("drain", "retired-relay")):
        assert "HTTP 404" in cluster.run_command(*arguments, check=False).stderr


def test_ingest_warns_that_a_title_is_taken_down(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0}}, ["--loopback"])

    def ingest_film(frame_count):
        return cluster.run_command("ingest", write_trace(tmp_path / "film.csv", frame_count),
                                   "--work-directory", tmp_path / "work").stderr
    assert "taken down" not in ingest_film(250)
    cluster.run_command("takedown", "film")
    assert 'title "film" is taken down' in ingest_film(500)


@pytest.mark.parametrize("reaches_leader", [True, False])
def test_revoked_relay_ends_the_connections_of_a_cached_title(start_cluster, request,
                                                              reaches_leader):
    if not reaches_leader:
        request.getfixturevalue("network_namespaces")
    cluster = start_cluster({"catalog": CATALOG | {"duration_s": 120}},
                            ["--loopback"] if reaches_leader else [])
    cluster.run_command("pin", "title-0")

    def count_complete_fills():
        events = list_events(cluster, "--type", "stream")
        return sum(event["cause"] == "cache_fill" and "previous_reservation" in event
                   for event in events)
    wait_until(lambda: count_complete_fills() >= 6, 60)
    stream = admit_stream(cluster)
    with urlopen(stream["media_url"], timeout=30) as response:
        if not reaches_leader:
            leader = get_status(cluster)["shards"][0]["leader"]
            cluster.run_command("fault", "isolate", stream["relay"], "--peer", leader)
        cluster.run_command("revoke", stream["relay"])
        with pytest.raises((ConnectionError, http.client.IncompleteRead)):
            response.read(PLAY["buffer_bytes"])
    with urlopen(stream["media_url"], timeout=30) as response:
        assert response.headers["Wavelength-Relay"] != stream["relay"]


def test_status_names_what_lacks_a_backup_until_the_node_is_revoked(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0},
                             "topology": {"origin_count": 2, "relay_count": 2}}, ["--loopback"])
    cluster.run_command("ingest", write_trace(tmp_path / "film.csv"),
                        "--work-directory", tmp_path / "work")
    play = PLAY | {"title": "film"}
    for node, kind in (("relay-1", "region_without_backup"), ("origin-1", "titles_without_backup")):
        cluster.run_command("fault", "kill", node)
        wait_until(lambda: kind in list_problem_kinds(cluster))
        wait_until(lambda: get_reason(
            cluster.send_request("POST", "/v1/streams", play)) == (503, "no_backup"))
        cluster.run_command("revoke", node)
        wait_until(lambda: cluster.send_request("POST", "/v1/streams", play).status == 201)
        assert kind not in list_problem_kinds(cluster)
