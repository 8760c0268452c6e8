"""The catalog's answers are right on a controller that is behind, or cannot load a title."""

import contextlib
import shutil
import socket
from urllib.parse import urlsplit

import pytest

from api_support import get_reason, select_standby, write_trace
from harness import run_wavelength, wait_until
from media_support import run_ingest
from test_unloaded_titles import is_healthy, wait_for_stream

EMPTY_CATALOG = {"catalog": {"title_count": 0}}


def ingest_through(cluster, controller, trace):
    return run_wavelength("ingest", trace, "--url", cluster.get_node(controller)["url"],
                          "--token-file", cluster.directory / "operator_token",
                          "--work-directory", trace.parent / "ingest")


def test_standby_does_not_deny_a_published_title(start_cluster, tmp_path):
    """On resuming, the request races the standby's download of the title."""
    cluster = start_cluster(EMPTY_CATALOG, ["--loopback"])
    leader = select_standby(cluster)
    standby = ({"controller-0", "controller-1"} - {leader}).pop()
    for index in range(5):
        cluster.run_command("fault", "pause", standby)
        ingest_through(cluster, leader, write_trace(tmp_path / f"film-{index}.csv"))
        cluster.run_command("fault", "resume", standby)
        assert cluster.send_request("GET", f"/v1/titles/film-{index}").status != 404


def test_controller_without_the_store_serves_its_titles_and_denies_none(start_cluster):
    cluster = start_cluster({"catalog": {"title_count": 1}}, ["--loopback"])
    wait_until(lambda: cluster.send_request("GET", "/v1/titles/other").status == 404)
    cluster.run_command("fault", "pause", "stores")
    wait_until(lambda: cluster.send_request("GET", "/v1/titles/other").status == 503)
    assert cluster.send_request("GET", "/v1/titles/title-0").status == 200
    assert cluster.send_request("GET", "/v1/titles").json()["total_count"] == 1
    cluster.run_command("fault", "resume", "stores")
    wait_until(lambda: cluster.send_request("GET", "/v1/titles/other").status == 404)


def test_title_that_the_controllers_cannot_load_is_listed(start_cluster, tmp_path, browser):
    cluster = start_cluster(EMPTY_CATALOG, ["--loopback"])
    run_ingest(cluster, write_trace(tmp_path / "film.csv"), "--name", "The Harbour")
    for nodes in ("controllers", "origins"):
        cluster.run_command("fault", "kill", nodes)
    cluster.run_command("fault", "restart", "controllers", "--disk", "empty")
    wait_until(lambda: is_healthy(cluster.url))
    page = cluster.send_request("GET", "/v1/titles?q=harbour").json()
    assert page["total_count"] == 1
    assert page["titles"][0].items() >= {
        "id": "film", "name": "The Harbour", "synthetic": True, "loaded": False}.items()
    assert get_reason(cluster.send_request("GET", "/v1/titles/film"))[0] == 503
    browser.get(cluster.url)
    browser.wait_for_text(".title-list", "Temporarily unavailable")
    cluster.run_command("fault", "restart", "origins")
    wait_until(lambda: cluster.send_request("GET", "/v1/titles").json()["titles"][0]["loaded"])


def test_ingest_succeeds_through_a_controller_with_a_full_disk(start_cluster, tmp_path):
    cluster = start_cluster(EMPTY_CATALOG, ["--loopback"])
    cluster.run_command("fault", "fill_disk", "controller-0")
    ingest_through(cluster, "controller-0", write_trace(tmp_path / "film.csv", 5000))
    wait_for_stream(cluster, "film")


def replace_with_listener(cluster, name):
    """Kills the node, and returns a socket at its address that never answers."""
    cluster.run_command("fault", "kill", name)
    url = urlsplit(cluster.get_node(name)["url"])

    def try_listen():
        """The killed process keeps the port until it has exited."""
        with contextlib.suppress(OSError):
            return socket.create_server((url.hostname, url.port))
    return wait_until(try_listen)


def list_requests(listener):
    listener.setblocking(False)
    requests = []
    with contextlib.suppress(BlockingIOError):
        while True:
            with listener.accept()[0] as connection, contextlib.suppress(ConnectionError):
                requests.append(connection.recv(1024))
    return requests


@pytest.mark.real_time
def test_controller_downloads_from_the_origin_that_answers(start_cluster, tmp_path):
    """Each silent origin that it tried first would cost 5 s of the 7 s that a takeover waits."""
    cluster = start_cluster(EMPTY_CATALOG | {"topology": {"origin_count": 3}}, ["--loopback"])
    traces = [write_trace(tmp_path / f"film-{index}.csv") for index in range(10)]
    run_ingest(cluster, *traces)
    cluster.run_command("fault", "kill", "controllers")
    shutil.rmtree(cluster.directory / "data/controller-0/titles")
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(replace_with_listener(cluster, name))
                     for name in ("origin-0", "origin-1")]
        cluster.run_command("fault", "restart", "controller-0")
        cluster.url = cluster.get_node("controller-0")["url"]
        wait_until(lambda: is_healthy(cluster.url))
        titles = cluster.send_request("GET", "/v1/titles").json()["titles"]
        assert [title["duration_s"] for title in titles] == [10] * len(traces)
        requests = [request for listener in listeners for request in list_requests(listener)]
    assert requests
    assert not [request for request in requests if request.startswith(b"GET /v1/replicas")]
