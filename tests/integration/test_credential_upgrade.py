"""The changelog's steps, from the shared credentials of release 0.1.1 to those of each role."""

import contextlib
import re
import shutil
import subprocess

from api_support import write_trace
from harness import run_wavelength, wait_until
from site_support import Site

UNCHECKED_ROLES = "check_store_roles = false\n"


def write_files_of_previous_release(site):
    (site.directory / "cluster_secret").write_text("one secret for every node\n")
    site.edit_configuration(lambda text: re.sub(
        r"(check_store_roles|revocation_file) = .*\n", "", text
    ).replace("[tls]\n", "[tls]\n" + UNCHECKED_ROLES))
    for directory in (site.directory / "hosts").iterdir():
        for name in ("operator_token", "viewer_key"):
            shutil.copy(site.directory / name, directory)
        subprocess.run(
            ["openssl", "req", "-config", "/dev/null", "-x509", "-newkey", "ed25519", "-noenc",
             "-CA", "../../ca.pem", "-CAkey", "../../ca.key", "-subj", "/O=Wavelength node",
             "-addext", f"subjectAltName=IP:{directory.name}", "-out", "node.pem",
             "-keyout", "node.key"], cwd=directory, check=True, capture_output=True)


def check_service(site, title):
    """Publishes a title, and reads from it."""
    site.wait_until_up(name for name in site.nodes if name.startswith(("relay", "origin")))
    site.run_command("ingest", write_trace(site.root / f"{title}.csv"), "--work-directory",
                     site.root / "ingest")
    stream = wait_until(lambda: (reply := site.request_play(title, title)).status == 201 and reply)
    with site.open_url(stream.json()["media_url"]) as response:
        assert len(response.read(10000)) == 10000


def certify_as_store_client(site, name):
    host = site.nodes[name]["host"]
    directory = site.directory / "hosts" / host
    certificate = subprocess.run(
        ["openssl", "req", "-config", "/dev/null", "-x509", "-key", directory / "node.key",
         "-CA", "store_ca.pem", "-CAkey", "store_ca.key", "-subj", "/O=Wavelength node",
         "-addext", f"subjectAltName=IP:{host},DNS:store-client.wavelength.invalid"],
        cwd=site.directory, check=True, capture_output=True, text=True).stdout
    (directory / "node.pem").write_text(certificate + (site.directory / "store_ca.pem").read_text())


def test_origin_certified_for_the_store_loses_it_after_the_upgrade_steps(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, {"store": 1, "controller": 2, "origin": 2, "relay": 2})
        certify_as_store_client(site, "origin-0")
        (site.directory / "origins_excluded_from_store").unlink()
        site.start_nodes()
        old_files = shutil.copytree(site.get_machine_directory("origin-0"), tmp_path / "old")
        assert site.can_use_store(old_files)
        assert "--exclude-origins-from-store" in run_wavelength("init", site.directory).stderr
        site.install_and_reload()
        assert site.can_use_store(old_files)
        assert site.can_use_store(site.get_machine_directory("origin-0"))

        run_wavelength("init", site.directory, "--exclude-origins-from-store")
        site.install_and_reload()
        assert not site.can_use_store(old_files)
        assert not site.can_use_store(site.get_machine_directory("origin-0"))
        check_service(site, "final")


def test_retired_relay_keeps_no_access_after_the_upgrade_steps(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, {"store": 3, "controller": 2, "origin": 2, "relay": 2})
        write_files_of_previous_release(site)
        site.start_nodes()
        retired = shutil.copytree(site.get_machine_directory("relay-0"), tmp_path / "retired")
        backup = ["backup", "--url", site.url, "--ca-file", retired / "ca.pem",
                  "--token-file", retired / "operator_token"]
        run_wavelength(*backup, tmp_path / "backup-0")
        wait_until(lambda: site.can_use_store(retired))
        old_origin = shutil.copytree(site.get_machine_directory("origin-0"), tmp_path / "origin")

        assert "whole cluster secret" in run_wavelength("init", site.directory).stderr
        site.install_and_reload()
        # Without the key check_store_roles, the check is on.
        site.edit_configuration(
            lambda text: text.replace(UNCHECKED_ROLES, 'revocation_file = "revoked.crl"\n'))
        for name in ("store-0", "store-1", "store-2"):
            site.install_files(name)
            site.restart_node(name)
        for step in range(3):
            for secret in ("cluster-secret", "operator-token", "viewer-token-key"):
                run_wavelength("rotate", site.directory, secret)
            # Half of the nodes have taken the step.
            for name in [name for name in site.nodes if name.endswith(str(step % 2))]:
                site.install_files(name)
                site.reload_node(name)
            site.restart_node("relay-1")
            site.options[-1] = site.get_machine_directory("controller-0") / "operator_token"
            check_service(site, f"step-{step}")
            site.install_and_reload()
        check_service(site, "final")

        assert run_wavelength("init", site.directory).stderr == ""
        assert run_wavelength(*backup, tmp_path / "backup-1", check=False).returncode == 1
        assert not site.can_use_store(retired)
        assert not site.can_use_store(old_origin)
        assert not site.can_use_store(site.get_machine_directory("origin-0"))
        assert site.can_use_store(site.get_machine_directory("controller-0"))
        for name in ("relay-0", "origin-0", "store-0"):
            contents = "".join(
                path.read_text() for path in site.get_machine_directory(name).iterdir())
            for secret in ("cluster_secret", "operator_token", "viewer_key"):
                assert (retired / secret).read_text().strip() not in contents
                assert max(site.read_secret(secret).split(), key=len) not in contents
