"""Commands whose answers must stay true across a loss of the store, or a relay's removal."""

import contextlib
import tomllib

import pytest

from harness import format_toml, wait_until
from replacement_support import publish_title
from site_support import Site
from test_command_confirmation import wait_for_failure
from test_revocation import restart_without_store
from test_settings_after_store_loss import ROLES, pause_node, run_until_success


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        instance = Site(tmp_path, stack, ROLES)
        instance.start_nodes()
        publish_title(instance, "film")
        yield instance


def query_events(site, parameters):
    """Repeats the query during a takeover."""
    def send_query():
        reply = site.send_request("GET", f"/v1/events?order=oldest&{parameters}",
                                  token=site.read_secret("operator_token"))
        return None if reply.status == 503 else [reply]
    return wait_until(send_query, 60)[0]


def get_cursor_sequence(cursor):
    return int(cursor.split(".")[1])


def test_cursor_that_the_new_log_has_passed_is_refused(site):
    cursor = query_events(site, "limit=1").json()["cursor"]
    assert query_events(site, f"cursor={cursor}").status == 200
    restart_without_store(site)
    wait_until(lambda: get_cursor_sequence(query_events(site, "since=now").json()["cursor"])
               > get_cursor_sequence(cursor), 60)
    assert query_events(site, f"cursor={cursor}").status == 409


def test_repeated_rename_fails_until_an_origin_has_stored_it(site):
    site.run_command("backup", site.root / "backup")
    site.stop_node("origin-0")
    rename = ("ingest", "--title", "film", "--name", "New name",
              "--work-directory", site.root / "ingest")
    for _ in range(2):
        wait_for_failure(site, "no origin has stored", *rename)
    site.start_node("origin-0")
    run_until_success(site, *rename)
    restart_without_store(site)
    assert "renamed film" in run_until_success(site, "restore", site.root / "backup").stdout


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a host that is off cannot be told from one that is cut off")
def test_takedown_ignores_a_removed_relay_that_no_leader_has_found_idle(site):
    """A removal under release 0.2.0 leaves the same state: a drain without `is_idle`."""
    def delete_table(text):
        config = tomllib.loads(text)
        return format_toml(config | {"relay": config["relay"][:1]})

    with pause_node(site, "relay-1"):
        wait_until(lambda: site.get_availability().get("relay-1") == "down", 60)
        run_until_success(site, "drain", "relay-1", "--timeout", "0")
        site.edit_configuration(delete_table)
        for name in ("controller-0", "controller-1"):
            site.install_files(name)
            site.restart_node(name)

        def run_takedown():
            result = site.run_command("takedown", "film", check=False)
            return (result.returncode == 0 or "drain --stopped" in result.stderr) and result
        if wait_until(run_takedown, 60).returncode != 0:
            run_until_success(site, "drain", "relay-1", "--stopped", "--timeout", "0")
            run_until_success(site, "takedown", "film")
            pytest.fail("the takedown needed `drain --stopped`")
