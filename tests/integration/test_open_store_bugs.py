"""Known bugs of the store, its credentials and takedowns."""

import contextlib
import shutil
from urllib.request import urlopen

import pytest

from api_support import CATALOG, admit_stream
from harness import run_wavelength, wait_until
from site_support import Site
from test_credential_upgrade import write_files_of_previous_release
from test_revocation import restart_without_store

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


@pytest.mark.xfail(strict=True, raises=KnownBug, reason="a drain declares a silent relay stopped")
def test_takedown_fails_for_a_drained_relay_that_is_cut_off(start_cluster, network_namespaces):
    cluster = start_cluster({"catalog": CATALOG,
                             "topology": {"origin_count": 1, "relay_count": 1}})
    with urlopen(admit_stream(cluster)["media_url"], timeout=30):
        for peers in ("controllers", "origins"):
            cluster.run_command("fault", "isolate", "relay-0", "--peer", peers)
        wait_until(lambda: cluster.run_command("drain", "relay-0", "--timeout", "0",
                                               check=False).returncode == 0, 60)
        if any(cluster.run_command("takedown", "title-0", check=False).returncode == 0
               for _ in range(5)):
            raise KnownBug()


@pytest.mark.xfail(strict=True, raises=KnownBug, reason="only origins and backups keep a copy")
def test_revocation_without_a_running_origin_outlasts_a_loss_of_the_store(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        site.start_nodes()
        site.run_command("backup", tmp_path / "backup")
        site.stop_node("origin-0")
        wait_until(lambda: site.run_command("revoke", "retired", check=False).returncode == 0, 60)
        restart_without_store(site)
        if "Revoked again" not in site.run_command("restore", tmp_path / "backup").stdout:
            raise KnownBug()
