"""The checks on which an operator relies between two steps of a procedure."""

import contextlib
import shutil

from harness import run_wavelength, wait_until
from replacement_support import is_healthy
from site_support import Site

ROLES = {"store": 1, "controller": 2, "origin": 1, "relay": 1}


def test_standby_is_unhealthy_until_it_has_the_audit_archive(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        site.start_nodes()
        site.stop_node("controller-1")
        archive = tmp_path / "data/controller-1/audit"
        shutil.rmtree(archive, ignore_errors=True)
        archive.write_text("a file blocks the directory")
        site.start_node("controller-1")

        def get_reply(path):
            with contextlib.suppress(OSError):
                return site.send_request("GET", path, node="controller-1").body
            return b""

        def is_unhealthy_standby():
            if b'"controller-1"' in get_reply("/v1/leader") and is_healthy(site, "controller-1"):
                site.stop_node("controller-1")
                wait_until(lambda: b'"controller-0"' in site.send_request("GET", "/v1/leader").body)
                site.start_node("controller-1")
            return b"audit archive" in get_reply("/healthz")
        wait_until(is_unhealthy_standby, 60)
        archive.unlink()
        wait_until(lambda: is_healthy(site, "controller-1"), 60)


def test_rotate_takes_no_step_with_an_invalid_configuration(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        path, relay = site.directory / "cluster.toml", site.nodes["relay-0"]
        path.write_text(path.read_text().replace(f"probe_port = {relay['probe_port']}",
                                                 f"probe_port = {relay['http_port']}"))
        assert run_wavelength("rotate", site.directory, "cluster-secret", check=False).returncode
        assert not (site.directory / "cluster_secret.next").exists()
