"""Only an origin that misses the first restore knows that a takedown was undone."""

import contextlib

import pytest

from harness import wait_until
from replacement_support import publish_title, wait_until_playable
from site_support import Site
from test_settings_after_store_loss import (ROLES, lose_store_without_restarting,
                                            run_until_success, wait_for_settings)


@pytest.fixture
def site(tmp_path):
    """A site after the first restore, whose late origin is still stopped."""
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES | {"origin": 2})
        site.start_nodes()
        publish_title(site, "film")
        site.run_command("backup", site.root / "backup")
        site.stop_node("origin-1")
        run_until_success(site, "takedown", "film")
        site.stop_node("origin-0")
        site.start_node("origin-1")
        run_until_success(site, "takedown", "film", "--undo")
        site.stop_node("origin-1")
        lose_store_without_restarting(site, "origin-1")
        assert "Taken down again: film" in run_until_success(
            site, "restore", site.root / "backup").stdout
        yield site


def restore_with_late_origin(site):
    site.start_node("origin-1")
    wait_until(lambda: "No answer" not in run_until_success(
        site, "restore", site.root / "backup").stdout, 60)


def test_repeated_restore_reports_the_takedown_that_an_operator_has_repeated(site):
    run_until_success(site, "takedown", "film")
    restore_with_late_origin(site)
    assert "withdrawn film" in run_until_success(site, "restore", site.root / "backup").stdout
    wait_for_settings(site, {"takedown film"})
    run_until_success(site, "takedown", "film", "--undo")
    wait_until_playable(site, "film", "controller-0")
    assert "withdrawn" not in run_until_success(site, "restore", site.root / "backup").stdout


def test_repeated_restore_undoes_the_takedown(site):
    restore_with_late_origin(site)
    wait_for_settings(site, set())
    wait_until_playable(site, "film", "controller-0")


def test_late_origin_publishes_the_title_after_an_operator_has_repeated_the_undo(site):
    run_until_success(site, "takedown", "film", "--undo")
    site.start_node("origin-1")
    wait_until_playable(site, "film", "controller-0")
