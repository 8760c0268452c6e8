"""Only origins that have missed the restore know of a replacement and a removal."""

import contextlib
import json

import pytest

from api_support import write_trace
from harness import wait_until
from replacement_support import publish_title
from site_support import Site
from test_settings_after_store_loss import ROLES, lose_store_without_restarting, run_until_success

TITLES = ("replaced", "removed")
LATE_ORIGINS = ("origin-1", "origin-2")
NEW_DURATION_S = 20


@pytest.fixture
def site(tmp_path):
    """A site after the first restore, whose late origins are still stopped."""
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES | {"origin": 3})
        site.start_nodes()
        for title in TITLES:
            publish_title(site, title)
        run_until_success(site, "backup", site.root / "backup")
        site.stop_node("origin-0")
        trace_path = write_trace(site.root / "replaced.csv", frame_count=25 * NEW_DURATION_S)
        run_until_success(site, "ingest", trace_path, "--work-directory", site.root / "ingest")
        site.run_command("ingest", "--remove", "removed")
        run_until_success(site, "backup", site.root / "later-backup")
        for name in LATE_ORIGINS:
            site.stop_node(name)
        lose_store_without_restarting(site, *LATE_ORIGINS)
        run_until_success(site, "restore", site.root / "backup")
        yield site


def wait_for_late_changes(site):
    """Returns the version of the replacement."""
    def get_new_version():
        reply = site.send_request("GET", "/v1/titles/replaced")
        is_new = reply.status == 200 and round(reply.json()["duration_s"]) == NEW_DURATION_S
        return is_new and reply.json()["version"]
    wait_until(lambda: site.send_request("GET", "/v1/titles/removed").status == 404, 60)
    return wait_until(get_new_version, 60)


def test_takedown_after_the_restore_keeps_the_changes_of_late_origins(site):
    for title in TITLES:
        run_until_success(site, "takedown", title)
    for name in LATE_ORIGINS:
        site.start_node(name)
    wait_until(lambda: "No answer" not in run_until_success(
        site, "restore", site.root / "backup").stdout, 60)
    wait_until(lambda: site.request_play("replaced").status == 410, 60)
    for title in TITLES:
        run_until_success(site, "takedown", title, "--undo")
    wait_for_late_changes(site)


@pytest.mark.xfail(reason="the takedown has a lower revision than the later backup's record")
def test_takedown_after_the_restore_outlasts_a_second_loss(site):
    run_until_success(site, "takedown", "replaced")
    lose_store_without_restarting(site, *LATE_ORIGINS)
    assert "Taken down again: replaced" in run_until_success(
        site, "restore", site.root / "later-backup").stdout


def test_changes_of_late_origins_are_publication_events(site):
    for name in LATE_ORIGINS:
        site.start_node(name)
    expected = {"replaced": wait_for_late_changes(site), "removed": False}

    def get_logged_versions():
        output = run_until_success(site, "events", "--all", "--json", "--type", "publication")
        return {event["title"]: event["action"] == "published" and event["title_version"]
                for event in map(json.loads, output.stdout.splitlines())}
    wait_until(lambda: get_logged_versions() == expected, 60)
