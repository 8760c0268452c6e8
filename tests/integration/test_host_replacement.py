"""Follows the documented steps to replace a controller or a store by a machine at a new address."""

import shutil

import pytest
from harness import wait_until
from replacement_support import (change_host, get_status, install_everywhere, is_healthy, run_site,
                                 wait_until_playable)


@pytest.fixture
def site(tmp_path):
    with run_site(tmp_path) as site:
        yield site


def test_replaced_controller_is_unhealthy_until_the_nodes_have_restarted(site):
    change_host(site, "controller-1")
    site.stop_node("former-controller-1")
    install_everywhere(site)
    site.start_node("controller-1")

    def is_reported():
        return any(problem["kind"] == "controller_down" and "only 0 of" in problem["problem"]
                   for problem in get_status(site).get("problems", []))
    site.restart_node("controller-0")
    wait_until(is_reported, 60)
    assert not is_healthy(site, "controller-1")

    for name in ("relay-0", "relay-1", "origin-0", "origin-1"):
        site.restart_node(name)
    wait_until(lambda: is_healthy(site, "controller-1"), 60)
    site.processes["controller-0"].kill()
    wait_until_playable(site, "film", "controller-1")


def test_revoked_store_that_still_runs_is_replaced(site):
    change_host(site, "store-2")
    for name in ("store-0", "store-1"):
        site.install_files(name)
        site.reload_node(name)
    # The former machine keeps its files.
    shutil.move(site.get_machine_directory("store-2"), site.root / "former-store-2")
    install_everywhere(site)
    site.start_node("store-2")
    wait_until(lambda: is_healthy(site, "store-2"), 60)
    for name in ("store-0", "store-1", "controller-1", "controller-0"):
        site.restart_node(name)
    site.stop_node("store-0")
    wait_until_playable(site, "film", "controller-0")
