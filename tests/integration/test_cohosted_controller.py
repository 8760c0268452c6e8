"""Follows the documented steps to replace a store whose host keeps a controller."""

import contextlib
import tomllib

from api_support import write_trace
from harness import format_toml, wait_until
from replacement_support import install_everywhere, is_healthy, wait_until_playable
from site_support import Site

ROLES = {"store": 3, "controller": 2, "origin": 2, "relay": 2}


def move_node(site, name, host, **fields):
    fields |= {"host": host, "bind_address": host}
    site.nodes[name] |= fields

    def edit(text):
        config = tomllib.loads(text)
        for node in config[site.nodes[name]["role"]]:
            node |= fields if node["name"] == name else {}
        return format_toml(config)
    site.edit_configuration(edit)


def test_reloaded_controller_keeps_the_store_when_its_former_certificate_is_revoked(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        shared_host, spare_host = site.nodes["store-2"]["host"], site.nodes["controller-0"]["host"]
        move_node(site, "controller-0", shared_host, http_port=7500, control_port=7501)
        site.url = site.options[1] = site.get_url("controller-0")
        site.start_nodes()
        site.stop_node("controller-1")

        site.stop_node("store-2")
        move_node(site, "store-2", spare_host, data_directory=str(tmp_path / "data/new-store"))
        install_everywhere(site)
        for name in ("controller-0", "store-0", "store-1"):
            site.reload_node(name)
        site.start_node("store-2")
        wait_until(lambda: is_healthy(site, "store-2"), 60)
        for name in ("store-0", "store-1"):
            site.restart_node(name)
        wait_until(lambda: site.run_command(
            "ingest", write_trace(tmp_path / "film.csv"), "--work-directory", tmp_path / "ingest",
            check=False).returncode == 0, 60)
        wait_until_playable(site, "film", "controller-0")
