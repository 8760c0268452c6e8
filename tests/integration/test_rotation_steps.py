"""What a rotation must keep valid, and what it must keep from origins."""

import contextlib

from api_support import write_trace
from harness import run_wavelength, wait_until
from site_support import Site

ROLES = {"store": 1, "controller": 2, "origin": 2, "relay": 2}


def test_heartbeat_url_outlasts_a_rotation(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        site.start_nodes()
        site.run_command("ingest", write_trace(tmp_path / "film.csv"), "--work-directory",
                         tmp_path / "ingest")
        reply = wait_until(lambda: (reply := site.request_play("film")).status == 201 and reply)
        for _ in range(3):
            site.rotate_secret("cluster-secret")
        with site.open_url(reply.json()["heartbeat_url"], "POST") as response:
            assert response.status == 204
        with site.open_url(reply.json()["heartbeat_url"]) as response:
            assert response.status == 403 and b"invalid_token" in response.read()


def test_origins_get_no_operator_token_that_is_rotated_with_a_flat_secret(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        (site.directory / "cluster_secret").write_text("one secret for every node\n")
        site.edit_configuration(lambda text: text)
        old_token = site.read_secret("operator_token")
        directory = site.directory / "hosts" / site.nodes["origin-0"]["host"]
        tokens = []
        for step in range(3):
            if step == 1:
                result = run_wavelength("rotate", site.directory, "operator-token", check=False)
                assert result.returncode == 1 and "cluster-secret first" in result.stderr
            for secret in ("cluster-secret", "operator-token"):
                run_wavelength("rotate", site.directory, secret)
            tokens.append("".join(path.read_text() for path in directory.glob("operator_token*")))
        assert tokens == [old_token + "\n", old_token + "\n", ""]
        assert site.read_secret("operator_token") != old_token
