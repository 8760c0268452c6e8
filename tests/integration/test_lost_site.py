"""A site with two stores and a controller is unreachable during a restore, and then returns."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest
from harness import wait_until
from replacement_support import (change_host, get_status, install_everywhere, is_healthy,
                                 publish_title, run_site, wait_until_playable)

LOST_NODES = ("store-0", "store-1", "controller-0")
REMAINING_NODES = ("store-2", "controller-1", "origin-0", "origin-1", "relay-0", "relay-1")


@contextlib.contextmanager
def pause_nodes(site, names):
    pids = [site.processes[name].pid for name in names]
    pids += map(int, subprocess.check_output(["pgrep", "-P", ",".join(map(str, pids))]).split())
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def restore_without_site(site, replaced_nodes):
    site.run_command("backup", site.root / "backup")
    wait_until(lambda: all(is_healthy(site, name) for name in LOST_NODES), 60)
    with pause_nodes(site, LOST_NODES):
        for name in REMAINING_NODES:
            site.stop_node(name)
        shutil.rmtree(site.nodes["controller-1"]["data_directory"])
        change_host(site, "store-2")
        for name in replaced_nodes:
            change_host(site, name)
            shutil.move(site.get_machine_directory(name), site.root / f"former-{name}")
        site.options[1] = site.get_url("controller-1")
        install_everywhere(site)
        for name in (*replaced_nodes, *REMAINING_NODES):
            site.start_node(name)
        site.wait_until_up(REMAINING_NODES[2:])
        wait_until(lambda: site.run_command("restore", site.root / "backup",
                                            check=False).returncode == 0, 60)


def test_site_whose_tables_were_changed_has_no_effect(tmp_path):
    with run_site(tmp_path) as site:
        former_url = site.get_url("controller-0")
        restore_without_site(site, LOST_NODES)

        def is_former_controller_healthy():
            with site.open_url(former_url + "/healthz") as response:
                return response.status == 200
        wait_until(is_former_controller_healthy, 60)
        publish_title(site, "later")
        for title in ("film", "later"):
            wait_until_playable(site, title, "controller-1")


@pytest.fixture(scope="module")
def split_site(tmp_path_factory):
    """The lost controller's table has remained in the configuration."""
    with run_site(tmp_path_factory.mktemp("site")) as site:
        restore_without_site(site, ("store-0", "store-1"))
        yield site


def wait_until_reported(site):
    wait_until(lambda: any(problem["resource"] == "controller-0"
                           and "follows another log" in problem["problem"]
                           for problem in get_status(site).get("problems", [])), 60)


def test_status_reports_a_controller_of_the_lost_store(split_site):
    wait_until_reported(split_site)


@pytest.mark.xfail(strict=True, reason="nothing fences a configured controller of a lost store")
def test_controller_of_the_lost_store_does_not_lead(split_site):
    wait_until_reported(split_site)
    reply = split_site.send_request("GET", "/v1/leader", node="controller-0")
    assert reply.json()["leader"] != "controller-0"
