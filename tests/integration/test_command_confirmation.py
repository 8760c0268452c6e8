"""What `takedown`, `revoke`, `ingest` and `events` must have verified before they succeed."""

import contextlib
import os
import signal
import time
from urllib.request import urlopen

import pytest

from api_support import CATALOG, admit_stream
from harness import wait_until
from media_support import generate_clip, run_ingest
from replacement_support import publish_title
from site_support import Site
from test_revocation import restart_without_store

ROLES = {"store": 1, "controller": 2, "origin": 1, "relay": 2}


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        instance = Site(tmp_path, stack, ROLES)
        instance.start_nodes()
        publish_title(instance, "film")
        yield instance


def wait_for_success(cluster, *arguments):
    wait_until(lambda: cluster.run_command(*arguments, check=False).returncode == 0, 60)


def wait_for_failure(cluster, message, *arguments):
    """A takeover can cause another failure first, but no attempt may succeed."""
    def has_failed_with_message():
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == 1
        return message in result.stderr
    wait_until(has_failed_with_message, 60)


def test_commands_fail_for_a_drained_relay_that_is_cut_off(start_cluster, network_namespaces):
    cluster = start_cluster({"catalog": CATALOG | {"duration_s": 600},
                             "topology": {"origin_count": 1, "relay_count": 1}})
    with urlopen(admit_stream(cluster)["media_url"], timeout=30):
        for peers in ("controllers", "origins"):
            cluster.run_command("fault", "isolate", "relay-0", "--peer", peers)
        wait_for_success(cluster, "drain", "relay-0", "--timeout", "0")
        for command in (("takedown", "title-0"), ("revoke", "relay-0")):
            wait_for_failure(cluster, "drain --stopped", *command)
        wait_for_success(cluster, "drain", "relay-0", "--stopped", "--timeout", "0")
        wait_for_success(cluster, "revoke", "relay-0")


def test_relay_that_was_idle_after_its_drain_may_be_silent_until_the_undo(site):
    relay = site.processes["relay-1"]
    wait_for_success(site, "drain", "relay-1")

    def can_take_down_beside_the_silent_relay():
        relay.send_signal(signal.SIGCONT)
        time.sleep(2)  # The leader checks drained relays each second, and reports nothing of that.
        relay.send_signal(signal.SIGSTOP)
        wait_until(lambda: site.get_availability().keys() == {"origin-0", "relay-0"}, 60)
        return site.run_command("takedown", "film", check=False).returncode == 0
    try:
        wait_until(can_take_down_beside_the_silent_relay, 120)
        for name in ("controller-0", "controller-1"):
            site.restart_node(name)
        wait_for_success(site, "drain", "relay-1", "--timeout", "0")
        wait_for_success(site, "takedown", "film")
        wait_for_success(site, "drain", "relay-1", "--undo")
        wait_for_failure(site, "drain --stopped", "takedown", "film")
    finally:
        relay.send_signal(signal.SIGCONT)


def test_commands_fail_until_an_origin_has_stored_them(site):
    publish_title(site, "removed")
    site.run_command("backup", site.root / "backup")
    site.stop_node("origin-0")
    commands = (("revoke", "retired"), ("takedown", "film"))
    for command in commands * 2:
        wait_for_failure(site, "no origin has stored", *command)
    removal = site.run_command("ingest", "--remove", "removed", check=False)
    assert removal.returncode == 1 and "is not published" not in removal.stderr
    site.start_node("origin-0")
    for command in commands:
        wait_for_success(site, *command)
    restart_without_store(site)
    output = site.run_command("restore", site.root / "backup").stdout
    assert "Revoked again: retired\n" in output and "withdrawn film" in output


def test_replicas_that_are_overwritten_with_their_time_kept_are_not_unchanged(cluster, tmp_path):
    clip = generate_clip(tmp_path / "film.mp4", 1)
    run_ingest(cluster, clip)
    version = cluster.send_request("GET", "/v1/titles/film").json()["version"]
    paths = list(cluster.directory.glob(f"data/origin-*/titles/{version}/rendition-0.ts"))
    assert paths and "unchanged" in run_ingest(cluster, clip).stdout
    for path in paths:
        status = path.stat()
        with path.open("r+b") as file:
            file.write(b"overwritten")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert "unchanged" not in run_ingest(cluster, clip).stdout


def test_cursor_beyond_the_end_of_the_log_is_refused(cluster):
    def get_status(cursor):
        return cluster.send_request("GET", f"/v1/events?order=oldest&cursor={cursor}",
                                    as_operator=True).status
    wait_until(lambda: get_status("0.1.0") == 200)
    wait_until(lambda: get_status("0.1000000.0") == 409)
