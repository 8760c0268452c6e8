"""A relay restarts after the last step of a rotation."""

import contextlib

from harness import wait_until
from replacement_support import publish_title
from site_support import Site


def test_heartbeat_url_outlasts_a_rotation_and_a_restart(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, {"store": 1, "controller": 2, "origin": 1, "relay": 1})
        site.start_nodes()
        publish_title(site, "film")
        reply = wait_until(lambda: (reply := site.request_play("film")).status == 201 and reply)
        key_file = tmp_path / "data/relay-0/retired-keys"
        for _ in range(3):
            assert not key_file.exists()  # Nodes still accept the key.
            site.rotate_secret("cluster-secret")
        site.restart_node("relay-0")
        with site.open_url(reply.json()["heartbeat_url"], "POST") as response:
            assert response.status == 204
        with site.open_url(reply.json()["heartbeat_url"]) as response:
            assert response.status == 403 and b"invalid_token" in response.read()
        assert key_file.stat().st_mode & 0o777 == 0o600
