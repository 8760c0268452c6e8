"""Events that a controller observes outside its core, through a crash just after its reply."""

import contextlib

from api_support import CATALOG, select_standby, write_trace
from harness import wait_until

CONTROLLERS = ("controller-0", "controller-1")


def wait_for_events(cluster, event_type):
    def fetch_page():
        with contextlib.suppress(OSError):  # A restarted controller does not listen at once.
            response = cluster.send_request("GET", f"/v1/events?type={event_type}",
                                            as_operator=True)
            return response.status == 200 and response.json()
    return wait_until(fetch_page, 60)["events"]


def test_publication_is_confirmed_only_once_it_is_logged(network_namespaces, start_cluster,
                                                         tmp_path):
    cluster = start_cluster({"catalog": CATALOG})
    cluster.run_command("ingest", write_trace(tmp_path / "film.csv"),
                        "--work-directory", tmp_path / "ingest")
    leader = select_standby(cluster)
    cluster.run_command("fault", "isolate", "controller-0", "--peer", "controller-1")
    response = cluster.send_request("DELETE", "/v1/publications/film", as_operator=True)
    assert response.status in (204, 503)
    cluster.url = cluster.get_node(leader)["url"]
    if response.status == 503:
        cluster.run_command("fault", "heal", "controller-0")
        wait_until(lambda: wait_for_events(cluster, "publication")[0]["action"] == "removed")
    assert wait_for_events(cluster, "publication")[0]["action"] == "removed"


def test_publication_is_logged_although_its_controller_crashes(network_namespaces, start_cluster,
                                                               tmp_path):
    cluster = start_cluster({"catalog": CATALOG})
    cluster.run_command("ingest", write_trace(tmp_path / "film.csv"),
                        "--work-directory", tmp_path / "ingest")
    leader = select_standby(cluster)
    cluster.run_command("fault", "isolate", "controller-0", "--peer", "controller-1")
    response = cluster.send_request("DELETE", "/v1/publications/film", as_operator=True)
    assert response.status in (204, 503)
    cluster.run_command("fault", "kill", (set(CONTROLLERS) - {leader}).pop())
    cluster.url = cluster.get_node(leader)["url"]
    cluster.run_command("fault", "heal", "controller-0")
    wait_until(lambda: any(event["action"] == "removed"
                           for event in wait_for_events(cluster, "publication")), 90)


def test_token_refusal_survives_a_crash_of_its_controller(start_cluster):
    cluster = start_cluster({"catalog": CATALOG})
    stores = ("store-0", "store-1", "store-2")
    for name in stores:
        cluster.run_command("fault", "kill", name)
    for _ in range(3):
        assert cluster.send_request("GET", "/v1/resources").status == 401
    for name in CONTROLLERS:
        cluster.run_command("fault", "kill", name)
    for name in stores + CONTROLLERS:
        cluster.run_command("fault", "restart", name)
    wait_until(lambda: sum(
        event["count"] for event in wait_for_events(cluster, "token_refusal")) >= 3)
