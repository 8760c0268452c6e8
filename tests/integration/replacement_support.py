"""Steps for replacing the machines of a Site."""

import contextlib
import json

from api_support import write_trace
from harness import wait_until
from site_support import Site, sign_viewer_token


@contextlib.contextmanager
def run_site(root):
    """Yields a running site with three stores and the title "film"."""
    with contextlib.ExitStack() as stack:
        site = Site(root, stack, {"store": 3, "controller": 2, "origin": 2, "relay": 2})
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
    if name in site.processes:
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
