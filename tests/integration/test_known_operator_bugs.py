"""Known bugs of the list of titles and the status history."""

import contextlib

import pytest

from api_support import write_trace
from harness import wait_until


class KnownBug(Exception):
    """Separates the expected failure from a failure of the test's preparation."""


def require_correct(condition):
    if not condition:
        raise KnownBug()


def known_bug(reason):
    return pytest.mark.xfail(strict=True, raises=KnownBug, reason=reason)


@known_bug("a title's duration and default name are only in its catalog file")
def test_list_has_a_title_that_the_controllers_cannot_load(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0}}, ["--loopback"])
    cluster.run_command("ingest", write_trace(tmp_path / "film.csv"),
                        "--work-directory", tmp_path / "work")
    for nodes in ("controllers", "origins"):
        cluster.run_command("fault", "kill", nodes)
    cluster.run_command("fault", "restart", "controllers", "--disk", "empty")

    def is_healthy():
        with contextlib.suppress(OSError):
            return cluster.send_request("GET", "/healthz").status == 200
    wait_until(is_healthy)
    require_correct(cluster.send_request("GET", "/v1/titles").json()["titles"])


@known_bug("the history of the resources is only in the controllers' memory")
def test_history_outlasts_a_restart_of_all_controllers(start_cluster):
    cluster = start_cluster({"catalog": {"title_count": 0}}, ["--loopback"])

    def list_sample_times():
        with contextlib.suppress(OSError):
            response = cluster.send_request("GET", "/v1/resources/relay-0/egress", as_operator=True)
            return response.json().get("history", {}).keys()
    first_time = min(wait_until(list_sample_times))
    cluster.run_command("fault", "kill", "controllers")
    cluster.run_command("fault", "restart", "controllers")
    require_correct(first_time in wait_until(list_sample_times))
