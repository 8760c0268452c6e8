"""A site with two stores and a controller is unreachable during a restore, and then returns."""

import contextlib
import os
import shutil
import signal
import subprocess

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


def restore_backup(site):
    wait_until(lambda: site.run_command("restore", site.root / "backup",
                                        check=False).returncode == 0, 60)


def restore_without_site(site, replaced_nodes, restores=True):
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
        if restores:
            restore_backup(site)


def test_site_whose_tables_were_changed_has_no_effect(tmp_path):
    with run_site(tmp_path) as site:
        restore_without_site(site, LOST_NODES)
        assert site.processes["former-controller-0"].wait(60) == 1
        publish_title(site, "later")
        for title in ("film", "later"):
            wait_until_playable(site, title, "controller-1")


def test_status_reports_a_controller_of_another_store_and_none_stops_without_a_restore(tmp_path):
    with run_site(tmp_path) as site:
        restore_without_site(site, ("store-0", "store-1"), restores=False)
        wait_until(lambda: any(problem["resource"] == "controller-0"
                               and "follows another log" in problem["problem"]
                               for problem in get_status(site).get("problems", [])), 60)
        assert all(site.processes[name].poll() is None for name in ("controller-0", "controller-1"))


def test_controller_of_the_lost_store_stops_until_it_has_the_new_configuration(tmp_path):
    """The lost controller's table remains in the configuration."""
    with run_site(tmp_path) as site:
        config_path = site.get_machine_directory("controller-0") / "cluster.toml"
        former_config = config_path.read_text()
        restore_without_site(site, ("store-0", "store-1"))
        assert site.processes["controller-0"].wait(60) == 1
        assert "has replaced this controller's store" in site.read_log("controller-0")
        publish_title(site, "later")
        for title in ("film", "later"):
            wait_until_playable(site, title, "controller-1")

        site.stop_node("controller-1")  # No other controller can inform it now.
        config_path.write_text(former_config)
        site.stop_node("controller-0")
        site.start_node("controller-0")
        assert site.processes["controller-0"].wait(60) == 1

        site.install_files("controller-0")
        site.restart_node("controller-0")
        wait_until_playable(site, "later", "controller-0")
