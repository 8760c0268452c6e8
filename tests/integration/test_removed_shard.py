"""The audit record of a shard that is removed as docs/deployment.md describes."""

import contextlib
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
        set_controller_count(instance, 1)
        for name in ("controller-0", "origin-0"):
            instance.install_files(name)
            instance.restart_node(name)
        yield instance


def test_query_lists_a_removed_shard_that_had_batches_in_its_period(site):
    wait_until(lambda: query_events(site).get("unreachable_shards") == [1])
    later_page = wait_until(lambda: query_events(site, "&since=2100-01-01T00:00:00Z"))
    assert later_page["unreachable_shards"] == []


@pytest.mark.xfail(strict=True, reason="no other controller takes over a removed shard's archive")
def test_query_returns_the_events_of_a_removed_shard(site):
    assert wait_until(lambda: list_event_shards(site)) == {0, 1}
