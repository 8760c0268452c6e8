"""The audit record of a shard that is removed as docs/deployment.md describes."""

import contextlib
import shutil
import tomllib

import pytest

from harness import format_toml, wait_until
from site_support import Site

ROLES = {"store": 1, "controller": 2, "origin": 1, "relay": 1}


def set_controller_count(site, count):
    """Gives each of the first `count` controllers a shard of its own, and deletes the others."""
    def edit(text):
        config = tomllib.loads(text)
        config["controller"] = [controller | {"shard": index}
                                for index, controller in enumerate(config["controller"][:count])]
        return format_toml(config)
    site.edit_configuration(edit)


def restart_remaining_nodes(site):
    for name in ("controller-0", "origin-0"):
        site.install_files(name)
        site.restart_node(name)


def apply_configuration(site, text):
    site.edit_configuration(lambda _: text)
    restart_remaining_nodes(site)


def query_events(site, parameters=""):
    """Returns an empty dict unless the query succeeds."""
    with contextlib.suppress(OSError):
        reply = site.send_request("GET", f"/v1/events?type=operator{parameters}",
                                  token=site.read_secret("operator_token"))
        if reply.status == 200:
            return reply.json()
    return {}


def list_event_shards(site):
    return {event["shard"] for event in query_events(site).get("events", [])}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """Its shard 1 had no region, has logged a drain, and is removed."""
    with contextlib.ExitStack() as stack:
        instance = Site(tmp_path_factory.mktemp("site"), stack, ROLES)
        set_controller_count(instance, 2)
        instance.start_nodes()
        wait_until(lambda: instance.run_command(
            "drain", "origin-0", "--timeout", "0", check=False).returncode == 0, 60)
        wait_until(lambda: list_event_shards(instance) == {0, 1})
        instance.stop_node("controller-1")
        shutil.copy(instance.directory / "cluster.toml", instance.root / "former.toml")
        set_controller_count(instance, 1)
        restart_remaining_nodes(instance)
        yield instance


def test_query_lists_a_removed_shard_that_had_batches_in_its_period(site):
    wait_until(lambda: query_events(site).get("unreachable_shards") == [1])
    later_page = wait_until(lambda: query_events(site, "&since=2100-01-01T00:00:00Z"))
    assert later_page["unreachable_shards"] == []


@pytest.mark.xfail(strict=True, reason="no other controller takes over a removed shard's archive")
def test_query_needs_no_controller_of_a_removed_shard(site):
    assert wait_until(lambda: list_event_shards(site)) == {0, 1}


def test_query_returns_the_events_of_a_removed_shard(site):
    """Follows "Query a removed shard"."""
    removed_config = (site.directory / "cluster.toml").read_text()
    apply_configuration(site, (site.root / "former.toml").read_text())
    site.install_files("controller-1")
    site.start_node("controller-1")
    wait_until(lambda: list_event_shards(site) == {0, 1}, 60)
    page = wait_until(lambda: (page := query_events(site)).get("unreachable_shards") == [] and page)
    assert page["missing_batches"] == []
    assert (1, "origin-0") in {(event["shard"], event["target"]) for event in page["events"]}

    site.stop_node("controller-1")
    apply_configuration(site, removed_config)
    wait_until(lambda: list_event_shards(site) == {0}, 60)
