"""Follows the documented steps to replace a controller or a store by a machine at a new address."""

import contextlib
import json
import shutil

import pytest
from api_support import write_trace
from harness import wait_until
from site_support import Site, sign_viewer_token


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, {"store": 3, "controller": 2, "origin": 2, "relay": 2})
        site.start_nodes()
        publish_title(site, "film")
        yield site


def publish_title(site, title):
    site.run_command("ingest", write_trace(site.root / f"{title}.csv"), "--work-directory",
                     site.root / "ingest")


def change_host(site, name):
    """Gives the node a new address and an empty disk. Its process becomes former-NAME."""
    node = site.nodes[name]
    former_host, former_directory = node["host"], node["data_directory"]
    subnet, _, index = former_host.rpartition(".")
    node["host"] = f"{subnet}.{int(index) + 100}"
    site.edit_configuration(lambda text: text.replace(f'"{former_host}"', f'"{node["host"]}"')
                            .replace(f'"{former_directory}"', f'"{former_directory}-new"'))
    site.options += ["--url", site.get_url(name)] if node["role"] == "controller" else []
    site.processes[f"former-{name}"] = site.processes.pop(name)


def install_everywhere(site):
    for name in site.nodes:
        site.install_files(name)


def is_healthy(site, name):
    with contextlib.suppress(OSError):
        return site.send_request("GET", "/healthz", node=name).status == 200


def get_status(site):
    return json.loads(site.run_command("status", "--json", check=False).stdout or "{}")


def wait_until_playable(site, title, controller):
    token = sign_viewer_token(site.read_secret("viewer_key"), "viewer")

    def can_play():
        reply = site.send_request("POST", "/v1/streams", {"title": title, "buffer_bytes": 4 << 20},
                                  token, controller)
        if reply.status != 201:
            return False
        with site.open_url(reply.json()["media_url"]) as response:
            return response.status == 200 and len(response.read(10000)) == 10000
    wait_until(can_play, 60)


def test_replaced_controller_is_unhealthy_until_the_nodes_have_restarted(site):
    change_host(site, "controller-1")
    site.stop_node("former-controller-1")
    install_everywhere(site)
    site.start_node("controller-1")

    def is_reported():
        return any(problem["kind"] == "controller_down" and "only 0 of" in problem["problem"]
                   for problem in get_status(site).get("problems", []))
    site.restart_node("controller-0")
    wait_until(is_reported, 60)
    assert not is_healthy(site, "controller-1")

    for name in ("relay-0", "relay-1", "origin-0", "origin-1"):
        site.restart_node(name)
    wait_until(lambda: is_healthy(site, "controller-1"), 60)
    site.processes["controller-0"].kill()
    wait_until_playable(site, "film", "controller-1")


def test_revoked_store_that_still_runs_is_replaced(site):
    change_host(site, "store-2")
    for name in ("store-0", "store-1"):
        site.install_files(name)
        site.reload_node(name)
    # The former machine keeps its files.
    shutil.move(site.get_machine_directory("store-2"), site.root / "former-store-2")
    install_everywhere(site)
    site.start_node("store-2")
    wait_until(lambda: is_healthy(site, "store-2"), 60)
    for name in ("store-0", "store-1", "controller-1", "controller-0"):
        site.restart_node(name)
    site.stop_node("store-0")
    wait_until_playable(site, "film", "controller-0")
