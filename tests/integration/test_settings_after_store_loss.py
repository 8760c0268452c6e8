"""The operator's settings after a loss of the store, or a node's change of address."""

import contextlib
import shutil
import signal

import pytest

from api_support import write_trace
from harness import wait_until
from replacement_support import change_host, get_status, publish_title
from site_support import Site
from test_command_confirmation import wait_for_failure
from test_revocation import restart_without_store

ROLES = {"store": 1, "controller": 2, "origin": 1, "relay": 2}


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        instance = Site(tmp_path, stack, ROLES)
        instance.start_nodes()
        yield instance


def run_until_success(site, *arguments):
    """A takeover can fail a command, which is safe to repeat."""
    return wait_until(lambda: (result := site.run_command(*arguments, check=False)).returncode == 0
                      and result, 60)


def wait_for_settings(site, expected):
    wait_until(lambda: expected == {
        setting["name"] for setting in get_status(site).get("settings", [{"name": None}])})


def test_restore_repeats_the_takedowns_that_were_in_force(site):
    for title in ("before", "after", "undone"):
        publish_title(site, title)
    for title in ("before", "undone"):
        run_until_success(site, "takedown", title)
    site.run_command("backup", site.root / "backup")
    assert "added" not in run_until_success(site, "restore", site.root / "backup").stdout
    run_until_success(site, "takedown", "after")
    run_until_success(site, "takedown", "undone", "--undo")
    restart_without_store(site)
    assert "withdrawn before" in run_until_success(site, "restore", site.root / "backup").stdout
    wait_for_settings(site, {"takedown after", "takedown before"})

    site.run_command("backup", site.root / "second-backup")
    restart_without_store(site)
    run_until_success(site, "restore", site.root / "second-backup")
    wait_for_settings(site, {"takedown after", "takedown before"})
    site.run_command("ingest", write_trace(site.root / "before.csv"), "--work-directory",
                     site.root / "ingest")
    wait_until(lambda: site.request_play("before").status == 410)

    run_until_success(site, "takedown", "before", "--undo")
    run_until_success(site, "restore", site.root / "second-backup")
    wait_for_settings(site, {"takedown after"})


def test_restore_repeats_a_takedown_that_followed_the_removal_and_the_backup(site):
    publish_title(site, "film")
    site.run_command("backup", site.root / "backup")
    site.run_command("ingest", "--remove", "film")
    run_until_success(site, "takedown", "film")
    restart_without_store(site)
    assert "Taken down again: film" in run_until_success(
        site, "restore", site.root / "backup").stdout


def test_takedown_that_the_backup_lacks_outlasts_two_losses_and_its_undo_a_third(site):
    publish_title(site, "film")
    site.run_command("backup", site.root / "backup")
    run_until_success(site, "takedown", "film")
    for _ in range(2):
        restart_without_store(site)
        assert "Taken down again: film" in run_until_success(
            site, "restore", site.root / "backup").stdout
        # The origin now has the restored record.
        run_until_success(site, "takedown", "film")
    run_until_success(site, "takedown", "film", "--undo")
    restart_without_store(site)
    assert "Taken down" not in run_until_success(site, "restore", site.root / "backup").stdout


def test_backup_overrides_an_earlier_undo_of_a_revocation(site):
    run_until_success(site, "revoke", "retired")
    run_until_success(site, "revoke", "retired", "--undo")
    site.stop_node("origin-0")

    def is_revoked():
        site.run_command("revoke", "retired", check=False)  # It fails, since no origin stores it.
        return get_status(site).get("settings")
    wait_until(is_revoked, 60)
    site.run_command("backup", site.root / "backup")
    restart_without_store(site)
    run_until_success(site, "restore", site.root / "backup")
    wait_for_settings(site, {"revoke retired"})


def lose_store_without_restarting(site, *omitted_names):
    names = site.nodes.keys() - set(omitted_names)
    for name in names & site.processes.keys():
        site.stop_node(name)
    for name in ("store-0", "controller-0", "controller-1"):
        shutil.rmtree(site.root / "data" / name)
    for name in names:
        site.start_node(name)
    site.wait_until_up(["origin-0", "relay-0"])


def test_restore_repeats_a_takedown_that_only_a_late_origin_has(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES | {"origin": 2})
        site.start_nodes()
        publish_title(site, "film")
        site.run_command("backup", site.root / "backup")
        site.stop_node("origin-0")
        run_until_success(site, "takedown", "film")
        site.stop_node("origin-1")
        lose_store_without_restarting(site, "origin-1")
        run_until_success(site, "restore", site.root / "backup")
        site.start_node("origin-1")
        wait_until(lambda: site.send_request("GET", "/v1/titles/film").status == 410)
        wait_for_settings(site, {"takedown film"})
        assert "Taken down again: film" in run_until_success(
            site, "restore", site.root / "backup").stdout


@contextlib.contextmanager
def pause_node(site, name):
    site.processes[name].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        site.processes[name].send_signal(signal.SIGCONT)


def check_takedown_needs_relay(site, relay):
    wait_for_failure(site, f"those that have: {relay}", "takedown", "film")
    run_until_success(site, "drain", relay, "--stopped", "--timeout", "0")
    run_until_success(site, "takedown", "film")


def test_takedown_fails_for_a_silent_relay_that_the_new_log_lacks(site):
    publish_title(site, "film")
    site.run_command("backup", site.root / "backup")
    with pause_node(site, "relay-1"):
        lose_store_without_restarting(site, "relay-1")
        run_until_success(site, "restore", site.root / "backup")
        check_takedown_needs_relay(site, "relay-1")


def test_takedown_fails_for_a_silent_relay_that_has_moved(site):
    publish_title(site, "film")
    site.stop_node("relay-1")
    wait_until(lambda: site.get_availability().get("relay-1") == "down", 60)
    change_host(site, "relay-1")
    site.install_files("relay-1")
    site.start_node("relay-1")
    site.wait_until_up(["relay-1"])
    with pause_node(site, "relay-1"):
        wait_until(lambda: site.get_availability().get("relay-1") == "down", 60)
        check_takedown_needs_relay(site, "relay-1")


def test_configured_node_that_the_new_log_lacks_can_be_drained_and_capped(site):
    site.stop_node("relay-1")
    lose_store_without_restarting(site, "relay-1")
    run_until_success(site, "drain", "relay-1")
    run_until_success(site, "cap", "relay-1/ingress", "5Mb/s")
    for command in (("drain", "relay-9"), ("cap", "origin-0/ingress", "5Mb/s")):
        wait_until(lambda: "is not a known" in site.run_command(*command, check=False).stderr)
    site.start_node("relay-1")
    wait_until(lambda: site.get_availability().get("relay-1") == "draining", 60)
