"""An origin that is stopped across two losses of the store has an undo of an earlier takedown."""

import contextlib

import pytest

from harness import wait_until
from replacement_support import publish_title
from site_support import Site
from test_settings_after_store_loss import (ROLES, lose_store_without_restarting,
                                            run_until_success, wait_for_settings)


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES | {"origin": 2})
        site.start_nodes()
        yield site


def repeat_takedown_in_second_store(site, is_removed):
    """Only origin-1, which stays stopped, has the undo. Returns the path of the first backup."""
    publish_title(site, "film")
    backup_path = site.root / "backup"
    site.run_command("backup", backup_path)
    site.stop_node("origin-1")
    if is_removed:
        site.run_command("ingest", "--remove", "film")
    run_until_success(site, "takedown", "film")
    site.stop_node("origin-0")
    site.start_node("origin-1")
    run_until_success(site, "takedown", "film", "--undo")
    site.stop_node("origin-1")
    lose_store_without_restarting(site, "origin-1")
    run_until_success(site, "restore", backup_path)
    run_until_success(site, "takedown", "film")
    return backup_path


def check_takedown_after_origin_returns(site, origin, backup_path):
    site.start_node(origin)
    site.wait_until_up([origin])
    wait_until(lambda: "No answer" not in run_until_success(
        site, "restore", backup_path).stdout, 60)
    assert "Taken down again: film" in run_until_success(site, "restore", backup_path).stdout
    wait_for_settings(site, {"takedown film"})
    wait_until(lambda: site.request_play("film").status == 410)


@pytest.mark.parametrize("is_removed, has_new_backup, is_origin_late", [
    (False, True, True), (True, False, True), (False, False, False)])
def test_earlier_undo_does_not_reverse_a_repeated_takedown(site, is_removed, has_new_backup,
                                                           is_origin_late):
    backup_path = repeat_takedown_in_second_store(site, is_removed)
    if has_new_backup:
        backup_path = site.root / "second-backup"
        site.run_command("backup", backup_path)
    lose_store_without_restarting(site, "origin-1")
    if is_origin_late:
        run_until_success(site, "restore", backup_path)
    check_takedown_after_origin_returns(site, "origin-1", backup_path)


@pytest.mark.xfail(strict=True, reason="the repeated takedown has a lower revision than the undo")
def test_repeated_takedown_that_only_a_late_origin_has_overrides_an_earlier_undo(site):
    backup_path = repeat_takedown_in_second_store(site, is_removed=False)
    lose_store_without_restarting(site, "origin-1")
    site.stop_node("origin-0")
    site.start_node("origin-1")
    site.wait_until_up(["origin-1"])
    run_until_success(site, "restore", backup_path)
    check_takedown_after_origin_returns(site, "origin-0", backup_path)
