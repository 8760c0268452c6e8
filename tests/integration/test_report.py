"""`wavelength report` on a cluster with two shards."""

import json
import time

import pytest
from api_support import CATALOG, PLAY
from harness import Cluster, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    scenario = {"catalog": CATALOG,
                "topology": {"region_count": 2, "shard_count": 2, "relay_count": 4}}
    with Cluster(tmp_path_factory.mktemp("report"), scenario, ["--loopback"]) as instance:
        yield instance


def play_and_stop(cluster, region, title, **report):
    def send_request(method, path, body):
        response = cluster.send_request(method, path, body)
        return response.status < 300 and response
    play = PLAY | {"region": region, "title": title, "max_wait_s": 0}
    stream = wait_until(lambda: send_request("POST", "/v1/streams", play)).json()
    path = f"/v1/streams/{stream['id']}"
    wait_until(lambda: send_request("POST", f"{path}/heartbeat", report | {"sequence": 2}))
    wait_until(lambda: send_request("DELETE", path, None))


def test_report_sums_the_plays_of_its_period_in_every_shard(cluster):
    play_and_stop(cluster, "region-0", "title-3", startup_s=0.9)
    since = int(time.time()) + 1
    time.sleep(since - time.time())
    play_and_stop(cluster, "region-0", "title-0", startup_s=0.1)
    play_and_stop(cluster, "region-1", "title-0", startup_s=0.2, stall_count=2, stall_s=1.5)
    play_and_stop(cluster, "region-1", "title-1", startup_s=0.3)
    refused = PLAY | {"region": "region-1", "buffer_bytes": 1000}
    wait_until(lambda: cluster.send_request("POST", "/v1/streams", refused).status == 422)

    report = json.loads(cluster.run_command("report", "--since", str(since), "--json").stdout)
    assert report["total"]["refusals_by_reason"]["buffer_too_small"] == 1
    assert report["total"]["startup_p50_ms"] == pytest.approx(200, rel=0.02)
    assert [(row["region"], row["play_count"], row["stall_s"]) for row in report["regions"]] == [
        ("region-1", 2, 1.5), ("region-0", 1, 0)]
    assert [(row["title"], row["play_count"]) for row in report["titles"]] == [
        ("title-0", 2), ("title-1", 1)]

    lines = cluster.run_command("report", "--since", "1h", "--title-count", "1").stdout.splitlines()
    assert ["(all)", "4"] in [line.split()[:2] for line in lines]
    assert "1 of 3 titles" in lines[-1]
    earlier = cluster.run_command("report", "--since", "1h", "--until", str(since), "--json")
    assert json.loads(earlier.stdout)["total"]["play_count"] == 1


@pytest.mark.parametrize("times", [["--since", "tonight"], ["--since", "1h", "--until", "2h"]])
def test_report_refuses_an_invalid_period(cluster, times):
    result = cluster.run_command("report", *times, check=False)
    assert result.returncode != 0 and "--since" in result.stderr
