"""Known bugs of the store and its credentials."""

import contextlib
import shutil

import pytest

from harness import run_wavelength
from site_support import Site
from test_credential_upgrade import write_files_of_previous_release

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
