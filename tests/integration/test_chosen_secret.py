"""A rotation to a cluster secret that the operator has chosen."""

import contextlib

from harness import run_wavelength
from replacement_support import publish_title, wait_until_playable
from site_support import Site

ROLES = {"store": 1, "controller": 2, "origin": 2, "relay": 2}
CHOSEN_SECRET = "a secret that the operator has chosen"


def test_hosts_get_only_their_own_keys_of_a_chosen_cluster_secret(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, ROLES)
        site.start_nodes()
        (site.directory / "cluster_secret.next").write_text(CHOSEN_SECRET + "\n")
        run_wavelength("init", site.directory)
        site.install_and_reload()
        for name in ("relay-0", "origin-0"):
            text = (site.get_machine_directory(name) / "cluster_secret.next").read_text()
            assert text.startswith("wavelength-keys-1\n") and "\n/ " not in text

        run_wavelength("rotate", site.directory, "cluster-secret")
        assert f"\n/ {CHOSEN_SECRET.encode().hex()}\n" in site.read_secret("cluster_secret")
        for name in ("controller-0", "controller-1"):
            site.install_files(name)
            site.reload_node(name)
        publish_title(site, "film")
        wait_until_playable(site, "film", "controller-0")
