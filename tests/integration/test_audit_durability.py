"""The audit record through the loss of a controller's disk."""

import http.client
import json
from urllib.parse import urlsplit

import pytest

from api_support import CATALOG, admit_stream, get_status, select_standby
from harness import wait_until

SNAPSHOT_RECORD_COUNT = 21_000  # The leader writes a snapshot after 20,000.


def write_snapshot(cluster):
    """Logs playback reports until the leader writes a snapshot, and waits for its trim."""
    path = f"/v1/streams/{admit_stream(cluster)['id']}/heartbeat"
    connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=30)
    for _ in range(SNAPSHOT_RECORD_COUNT):
        connection.request("POST", path, json.dumps({"startup_s": 1}))
        response = connection.getresponse()
        assert response.status == 200, response.read()
        response.read()
    connection.close()
    # The leader writes 10 batches a second, and a trim is due 3 s after the snapshot.
    sequence = get_status(cluster)["shards"][0]["sequence"]
    wait_until(lambda: get_status(cluster)["shards"][0]["sequence"] > sequence + 50)


def count_plays(cluster, viewer):
    """Returns the number of plays that /v1/events lists, or None unless it answers with 200."""
    try:
        response = cluster.send_request("GET", f"/v1/events?viewer={viewer}", as_operator=True)
    except (OSError, http.client.HTTPException):
        return None
    if response.status != 200:
        assert response.status == 503, response.body
        return None
    return [event.get("cause") for event in response.json()["events"]].count("play")


def wait_for_first_answer(cluster, viewer):
    """Returns the count of the first answer that has status 200."""
    return wait_until(lambda: (count := count_plays(cluster, viewer)) is not None and [count])[0]


def select_leader(cluster):
    """Directs the cluster's requests to the leader, and returns its name and the standby's."""
    leader = select_standby(cluster)
    cluster.url = cluster.get_node(leader)["url"]
    return leader, ({"controller-0", "controller-1"} - {leader}).pop()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_records_survive_a_lost_disk_while_the_standby_is_down(start_cluster, disk):
    cluster = start_cluster({"catalog": CATALOG})
    leader, standby = select_leader(cluster)
    cluster.run_command("fault", "kill", standby)
    admit_stream(cluster, viewer="early")
    write_snapshot(cluster)

    cluster.run_command("fault", "restart", leader, "--disk", disk)
    assert wait_for_first_answer(cluster, "early") == 1


def test_controller_refuses_queries_until_it_has_fetched_the_trimmed_records(start_cluster):
    cluster = start_cluster({"catalog": CATALOG})
    leader, standby = select_leader(cluster)
    admit_stream(cluster, viewer="early")
    write_snapshot(cluster)

    cluster.run_command("fault", "kill", standby)
    cluster.run_command("fault", "restart", leader, "--disk", "empty")
    wait_until(lambda: count_plays(cluster, "early") is None and is_leading(cluster))
    for path in ("/v1/events", "/v1/log"):
        assert cluster.send_request("GET", path, as_operator=True).status == 503
    stream = cluster.send_request("GET", f"/v1/streams/{admit_stream(cluster)['id']}").json()
    assert stream["has_all_changes"]

    cluster.run_command("fault", "restart", standby)
    assert wait_for_first_answer(cluster, "early") == 1


def is_leading(cluster):
    result = cluster.run_command("status", "--json", check=False)
    return result.returncode == 0 and json.loads(result.stdout)["shards"][0]["epoch"] > 1


def test_query_names_the_batches_that_every_disk_has_lost(start_cluster, browser):
    cluster = start_cluster({"catalog": CATALOG})
    leader, standby = select_leader(cluster)
    assert cluster.send_request("GET", "/v1/events", as_operator=True).json()[
        "missing_batches"] == []
    write_snapshot(cluster)
    cluster.run_command("fault", "kill", standby)
    for name in (leader, standby):
        cluster.run_command("fault", "restart", name, "--disk", "empty")
    wait_for_first_answer(cluster, "nobody")
    result = wait_until(lambda: (result := cluster.run_command("events", check=False)).returncode
                        == 0 and result)
    assert "Batches 1 to " in result.stderr
    browser.open_console(cluster, "view=events&viewer=nobody")
    browser.wait_for_text("#event-warning", "Batches 1 to ")
