"""Only an origin that misses the first restore knows that a takedown was undone."""

import contextlib

import pytest

from harness import wait_until
from replacement_support import get_status, publish_title, wait_until_playable
from site_support import Site
from test_settings_after_store_loss import (ROLES, lose_store_without_restarting,
                                            run_until_success)


@pytest.fixture
def site(tmp_path):
    """A site after the first restore, whose late origin has published the title again."""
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
        run_until_success(site, "restore", site.root / "backup")
        site.start_node("origin-1")
        wait_until(lambda: "No answer" not in run_until_success(
            site, "restore", site.root / "backup").stdout, 60)
        yield site


def test_repeated_restore_reports_the_takedown_that_remains(site):
    assert "withdrawn film" in run_until_success(site, "restore", site.root / "backup").stdout
    run_until_success(site, "takedown", "film", "--undo")
    wait_until_playable(site, "film", "controller-0")
    assert "withdrawn" not in run_until_success(site, "restore", site.root / "backup").stdout


@pytest.mark.xfail(strict=True, reason="a restored takedown cannot be told from an operator's")
def test_repeated_restore_undoes_the_takedown(site):
    assert wait_until(lambda: get_status(site), 60)["settings"] == []
