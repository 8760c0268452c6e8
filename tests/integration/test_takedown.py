"""Takedowns of titles and streams, and the events of the catalog, in a cluster of two shards."""

import contextlib
import http.client
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

import pytest

from api_support import (CATALOG, PLAY, admit_stream, get_reason, get_status, list_events,
                         select_standby, write_trace)
from harness import EXECUTABLE, Cluster, send_request, wait_until

REGIONS = ("region-0", "region-1")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    scenario = {"catalog": CATALOG,
                "topology": {"relay_count": 4, "region_count": 2, "shard_count": 2}}
    with Cluster(tmp_path_factory.mktemp("cluster"), scenario, ["--loopback"]) as shared_cluster:
        yield shared_cluster


def read_until_reset(response, size=PLAY["buffer_bytes"]):
    with response, pytest.raises((ConnectionError, http.client.IncompleteRead)):
        response.read(size)


def sum_relay_metric(cluster, name):
    texts = [send_request("GET", node["url"] + "/metrics").body.decode()
             for node in cluster.read_manifest()["nodes"] if node["role"] == "relay"]
    return sum(float(line.split()[1]) for text in texts for line in text.splitlines()
               if line.startswith(f"wavelength_{name} "))


def list_settings(cluster):
    return [setting["name"] for setting in get_status(cluster)["settings"]]


def seek_stream(cluster, stream):
    return cluster.send_request("PATCH", f"/v1/streams/{stream['id']}", {"position_s": 5})


def ingest_trace(cluster, directory, title_id):
    cluster.run_command("ingest", write_trace(directory / f"{title_id}.csv", frame_count=5000),
                        "--work-directory", directory / "work")


def test_title_takedown_ends_its_streams_and_copies_in_every_shard(cluster):
    cluster.run_command("pin", "title-0")
    wait_until(lambda: sum_relay_metric(cluster, "relay_buffer_used_bytes") > 0)
    playing = [admit_stream(cluster, region=region) for region in REGIONS]
    responses = [urlopen(stream["media_url"], timeout=30) for stream in playing]
    paused = admit_stream(cluster, region="region-1")
    cluster.send_request("PATCH", f"/v1/streams/{paused['id']}", {"paused": True})

    cluster.run_command("takedown", "title-0")
    for stream in [*playing, paused]:
        assert get_reason(seek_stream(cluster, stream)) == (410, "title_taken_down")
    for response in responses:
        read_until_reset(response)
    wait_until(lambda: sum_relay_metric(cluster, "relay_buffer_used_bytes") == 0)
    wait_until(lambda: list_settings(cluster) == ["takedown title-0"])
    assert cluster.run_command("pin", "title-0", check=False).returncode == 1

    for url in cluster.controller_urls:
        wait_until(lambda: send_request("GET", f"{url}/v1/titles/title-0").status == 410)
        for path in ("stream.ts", "schedule", "subtitles/eng.vtt"):
            response = send_request("GET", f"{url}/v1/titles/title-0/{path}")
            assert get_reason(response) == (410, "title_taken_down")
        for query in ("", "?q=title"):
            page = send_request("GET", f"{url}/v1/titles{query}").json()
            assert [title["id"] for title in page["titles"]] == ["title-1", "title-2", "title-3"]
            assert page["total_count"] == 3

    cluster.run_command("takedown", "title-0", "--undo")
    stream = admit_stream(cluster)
    cluster.send_request("DELETE", f"/v1/streams/{stream['id']}")


def test_stream_takedown_ends_only_that_stream_and_names_the_reason(cluster):
    other = admit_stream(cluster, title="title-1", region="region-1")
    with subprocess.Popen(
            [EXECUTABLE, "play", "title-1", "--cluster", cluster.directory, "--region", "region-1",
             "--viewer", "banned", "--output", "/dev/null"],
            stderr=subprocess.PIPE, text=True) as player, contextlib.ExitStack() as stack:
        stack.callback(player.kill)
        stream = wait_until(lambda: list_events(cluster, "--viewer", "banned"))[0]["stream"]
        assert cluster.send_request("POST", f"/v1/streams/{stream}/takedown").status == 401
        for _ in range(2):
            cluster.run_command("takedown", "--stream", stream)
        assert "an operator has ended the stream" in player.communicate(timeout=30)[1]
    assert player.returncode != 0
    assert list_events(cluster, "--stream", stream, "--type", "stream")[-1]["cause"] == (
        "stream_takedown")
    assert seek_stream(cluster, other).status == 200
    assert cluster.run_command("takedown", "--stream", "0" * 16, check=False).returncode == 1


def test_removal_unpins_and_is_an_event_and_a_takedown_ends_its_viewers(cluster, tmp_path):
    ingest_trace(cluster, tmp_path, "film")
    cluster.run_command("pin", "film")
    stream = admit_stream(cluster, title="film")
    with urlopen(stream["media_url"], timeout=30):
        cluster.run_command("ingest", "--remove", "film")
        wait_until(lambda: "pin film" not in list_settings(cluster))
        cluster.run_command("takedown", "film")
        assert get_reason(seek_stream(cluster, stream)) == (410, "title_taken_down")
    assert cluster.run_command("takedown", "no-such-title", check=False).returncode == 1

    wait_until(lambda: len(list_events(cluster, "--type", "publication")) == 2)
    published, removed = list_events(cluster, "--type", "publication")
    assert (published["action"], published["title"], published["title_version"]) == (
        "published", "film", stream["title_version"])
    assert (removed["action"], removed["title"]) == ("removed", "film")


def test_takedowns_outlast_a_takeover(cluster):
    of_title, single = [admit_stream(cluster, title=title) for title in ("title-2", "title-3")]
    cluster.run_command("takedown", "title-2")
    cluster.run_command("takedown", "--stream", single["id"])
    cluster.run_command("fault", "kill", select_standby(cluster))
    wait_until(lambda: seek_stream(cluster, single).status != 503)
    assert get_reason(seek_stream(cluster, single)) == (410, "stream_taken_down")
    assert get_reason(seek_stream(cluster, of_title)) == (410, "title_taken_down")
    play = cluster.send_request("POST", "/v1/streams", PLAY | {"title": "title-2"})
    assert get_reason(play) == (410, "title_taken_down")


def test_takedown_at_a_relay_that_reaches_no_controller(start_cluster, network_namespaces):
    cluster = start_cluster({"catalog": CATALOG, "topology": {"origin_count": 1, "relay_count": 1}})

    def read_origin_metric(name):
        text = send_request("GET", cluster.get_node("origin-0")["url"] + "/metrics").body.decode()
        return float(re.search(rf"^wavelength_origin_{name} (.+)$", text, re.M)[1])
    streams = [admit_stream(cluster, title=title) for title in ("title-0", "title-1")]
    # A relay stops fetching for a viewer that does not read while the commands wait.
    pool = ThreadPoolExecutor()
    readers = [pool.submit(read_until_reset, urlopen(stream["media_url"], timeout=30), 1 << 30)
               for stream in streams]
    pool.shutdown(wait=False)
    cluster.run_command("fault", "isolate", "relay-0", "--peer", "controllers")

    result = cluster.run_command("takedown", "--stream", streams[1]["id"], check=False)
    assert result.returncode == 1 and "may not apply the setting: relay-0" in result.stderr
    assert read_origin_metric("unavailable_reads_total") == 0
    result = cluster.run_command("takedown", "title-0", check=False)
    assert result.returncode == 1 and "may not apply the setting: relay-0" in result.stderr
    wait_until(lambda: read_origin_metric("unavailable_reads_total") > 0, 10)

    cluster.run_command("fault", "heal", "relay-0")
    for reader in readers:
        reader.result(timeout=30)
    cluster.run_command("takedown", "title-0", "--undo")
    stream = wait_until(lambda: (
        reply := cluster.send_request("POST", "/v1/streams", PLAY)).status == 201 and reply.json())
    with urlopen(stream["media_url"], timeout=30) as response:
        assert len(response.read(10000)) == 10000
