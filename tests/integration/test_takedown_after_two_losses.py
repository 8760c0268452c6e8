"""An origin that is stopped across two losses of the store has an undo of an earlier takedown."""

import contextlib

import pytest

from harness import wait_until
from replacement_support import publish_title
from site_support import Site
from test_settings_after_store_loss import (ROLES, lose_store_without_restarting,
                                            run_until_success, wait_for_settings)


@pytest.mark.parametrize("is_removed, has_new_backup, is_origin_late", [
    (False, True, True), (True, False, True), (False, False, False)])
def test_earlier_undo_does_not_reverse_a_repeated_takedown(tmp_path, is_removed, has_new_backup,
                                                           is_origin_late):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES | {"origin": 2})
        site.start_nodes()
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
        if has_new_backup:
            backup_path = site.root / "second-backup"
            site.run_command("backup", backup_path)

        lose_store_without_restarting(site, "origin-1")
        if is_origin_late:
            run_until_success(site, "restore", backup_path)
        site.start_node("origin-1")
        site.wait_until_up(["origin-1"])
        wait_until(lambda: "No answer" not in run_until_success(
            site, "restore", backup_path).stdout, 60)
        assert "Taken down again: film" in run_until_success(site, "restore", backup_path).stdout
        wait_for_settings(site, {"takedown film"})
        wait_until(lambda: site.request_play("film").status == 410)
