"""Known bugs of the store and its credentials."""

import contextlib
import shutil
import time
from http.client import HTTPException
from urllib.request import urlopen

import pytest

from api_support import admit_stream
from harness import run_wavelength, wait_until
from replacement_support import get_status, run_site
from site_support import Site
from test_credential_upgrade import write_files_of_previous_release
from test_lost_site import restore_without_site
from test_revocation import start_with_cached_title

ROLES = {"store": 1, "controller": 2, "origin": 1, "relay": 1}


class KnownBug(Exception):
    """Separates the expected failure from a failure of the test's preparation."""


@pytest.mark.xfail(strict=True, raises=KnownBug, reason="etcd trusts each of its members")
def test_files_of_a_store_host_do_not_reach_the_log(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        site.start_nodes()
        if site.can_use_store(site.get_machine_directory("store-0")):
            raise KnownBug()


@pytest.mark.xfail(strict=True, raises=KnownBug,
                   reason="the running hosts have equivalent credentials until they get new ones")
def test_relay_files_of_release_0_1_1_lose_the_store_without_further_steps(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        write_files_of_previous_release(site)
        site.start_nodes()
        retired = shutil.copytree(site.get_machine_directory("relay-0"), tmp_path / "retired")
        run_wavelength("init", site.directory)
        site.install_and_reload()
        if site.can_use_store(retired):
            raise KnownBug()


@pytest.mark.xfail(raises=KnownBug, reason="only a restore tells which of two stores is current")
def test_lost_site_that_returns_before_the_restore_does_not_lead(tmp_path):
    with run_site(tmp_path) as site:
        restore_without_site(site, ("store-0", "store-1"), restores=False)

        def has_two_logs():
            return any("follows another log" in problem["problem"]
                       for problem in get_status(site).get("problems", []))
        wait_until(lambda: site.processes["controller-0"].poll() is not None or has_two_logs(), 60)
        if site.processes["controller-0"].poll() is None:
            raise KnownBug()


@pytest.mark.xfail(raises=KnownBug, reason="playback must outlast a loss of the controllers")
def test_isolated_relay_stops_serving_a_title_after_its_takedown(start_cluster, network_namespaces):
    cluster = start_with_cached_title(start_cluster)
    with urlopen(admit_stream(cluster)["media_url"], timeout=30) as response:
        for peers in ("controllers", "origins"):
            cluster.run_command("fault", "isolate", "relay-0", "--peer", peers)
        assert cluster.run_command("takedown", "title-0", check=False).returncode == 1
        deadline = time.monotonic() + 10
        with contextlib.suppress(OSError, HTTPException):
            while response.read1():
                if time.monotonic() > deadline:
                    raise KnownBug()
