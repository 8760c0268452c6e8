"""A lost store has a later creation time than the one that replaces it."""

import contextlib
import glob
import os
import shutil
import signal
import time
from unittest import mock

import pytest

from harness import wait_until
from replacement_support import (change_host, install_everywhere, is_healthy, publish_title,
                                 wait_until_playable)
from site_support import Site
from test_lost_site import restore_backup

ROLES = {"store": 1, "controller": 2, "origin": 1, "relay": 1}
CONTROLLERS = ("controller-0", "controller-1")


def back_up_and_lose_store(site):
    site.start_nodes()
    publish_title(site, "film")
    site.run_command("backup", site.root / "backup")
    for name in site.nodes:
        site.stop_node(name)
    for name in ("store-0", *CONTROLLERS):
        shutil.rmtree(site.nodes[name]["data_directory"])


def create_store_with_clock_ahead(site):
    """Starts the site. The controllers that remain running have the correct time."""
    environment = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                   "FAKETIME": "+1d", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                   "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
    install_everywhere(site)
    for name in site.nodes:
        with mock.patch.dict(os.environ, environment if name in CONTROLLERS else {}):
            site.start_node(name)
    site.wait_until_up(["origin-0", "relay-0"])
    for name in CONTROLLERS:
        site.stop_node(name)
    for name in CONTROLLERS:
        site.start_node(name)
    wait_until(lambda: all(is_healthy(site, name) for name in CONTROLLERS), 60)
    site.wait_until_up(["origin-0", "relay-0"])


@pytest.mark.parametrize(("keeps_table", "has_own_backup"), [
    (False, False), (True, True),
    pytest.param(True, False, marks=pytest.mark.xfail(
        reason="only the controllers' clocks order a store that the backup does not name"))])
def test_lost_controller_does_not_stop_the_restored_cluster(tmp_path, keeps_table, has_own_backup):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        if not has_own_backup:
            back_up_and_lose_store(site)
        create_store_with_clock_ahead(site)
        if has_own_backup:
            publish_title(site, "film")
            site.run_command("backup", site.root / "backup")
        restore_backup(site)
        wait_until(lambda: "Wavelength-Restored-Store" in site.send_request(
            "GET", "/v1/leader", node="controller-0").headers, 60)

        lost_controller = site.processes["controller-0"]
        lost_controller.send_signal(signal.SIGSTOP)
        stack.callback(lost_controller.send_signal, signal.SIGCONT)
        names = [name for name in site.nodes if name != "controller-0"]
        for name in names:
            site.stop_node(name)
        shutil.rmtree(site.nodes["controller-1"]["data_directory"])
        for name in ("store-0",) if keeps_table else ("store-0", "controller-0"):
            change_host(site, name)
            shutil.move(site.get_machine_directory(name), site.root / f"former-{name}")
        site.options[1] = site.get_url("controller-1")
        install_everywhere(site)
        for name in names:
            site.start_node(name)
        site.wait_until_up(["origin-0", "relay-0"])
        restore_backup(site)

        lost_controller.send_signal(signal.SIGCONT)
        time.sleep(3)  # It polls controller-1 every 100 ms.
        assert site.processes["controller-1"].poll() is None
        wait_until_playable(site, "film", "controller-1")
        if keeps_table:
            assert lost_controller.wait(60) == 1
