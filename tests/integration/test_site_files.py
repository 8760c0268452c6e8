"""The files that `init` writes for each host, and their reload."""

import contextlib
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import run_wavelength
from site_support import Site

ROLES = {"store": 1, "controller": 2, "origin": 1, "relay": 2}
PUBLIC_KEYS = 'public_certificate_file = "tls/public.pem"\npublic_key_file = "public.key"\n'


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Site(tmp_path, stack, ROLES)


def get_host_directory(site, name):
    return site.directory / "hosts" / site.nodes[name]["host"]


def write_public_certificate(directory, name):
    (directory / "tls").mkdir(exist_ok=True)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj",
                    f"/CN={name}", "-keyout", "public.key", "-out", "tls/public.pem"],
                   cwd=directory, check=True, capture_output=True)


def test_retired_host_loses_the_store_with_every_certificate_that_it_had(site):
    directory = get_host_directory(site, "controller-1")
    first_files = shutil.copytree(directory, site.root / "first")
    (directory / "node.pem").unlink()
    run_wavelength("init", site.directory)
    site.start_nodes()
    assert site.can_use_store(first_files)

    shutil.rmtree(directory)
    site.edit_configuration(
        lambda text: re.sub(r'\[\[controller]]\nname = "controller-1"[^\[]*', "", text))
    site.install_files("store-0")
    site.reload_node("store-0")
    assert not site.can_use_store(first_files)
    assert not site.can_use_store(site.get_machine_directory("controller-1"))
    assert site.can_use_store(site.get_machine_directory("controller-0"))


def test_only_controllers_and_relays_get_and_need_the_public_certificate(site):
    write_public_certificate(site.directory, "vod")
    site.edit_configuration(lambda text: text.replace("[tls]\n", "[tls]\n" + PUBLIC_KEYS))
    for name, node in site.nodes.items():
        has_key = (get_host_directory(site, name) / "public.key").exists()
        assert has_key == (node["role"] in ("controller", "relay"))
    site.start_nodes()


def test_reload_refuses_truncated_secrets_and_the_certificate_of_another_host(site):
    site.start_nodes()
    directory = site.get_machine_directory("controller-0")
    for name, text in (("operator_token", site.read_secret("operator_token")[:20]),
                       ("viewer_key", site.read_secret("viewer_key")[:20]),
                       ("viewer_key", "the start of a new key")):
        (directory / name).write_text(text)
        site.reload_node("controller-0", f"{name} seems truncated")
        site.install_files("controller-0")
    assert site.request_play("absent").status == 404

    for name in ("node.pem", "node.key"):
        shutil.copy(get_host_directory(site, "relay-1") / name,
                    site.get_machine_directory("relay-0"))
    site.reload_node("relay-0", "IP address mismatch")
    assert site.send_request("GET", "/healthz", node="relay-0").status == 200


def test_reload_refuses_the_revocation_list_of_another_authority(site):
    site.start_nodes()
    run_wavelength("init", site.root / "other", "--tls")
    shutil.copy(site.root / "other/revoked.crl", site.get_machine_directory("store-0"))
    site.reload_node("store-0", "is from another authority")


def test_reload_refuses_a_public_certificate_for_another_name(site):
    write_public_certificate(site.directory, "vod")
    site.edit_configuration(lambda text: text.replace("[tls]\n", "[tls]\n" + PUBLIC_KEYS))
    site.start_nodes()
    write_public_certificate(site.get_machine_directory("relay-0"), "other")
    site.reload_node("relay-0", " credentials")
    assert "Keeping the old credentials" in site.read_log("relay-0")


@pytest.mark.parametrize("pattern, replacement, message", [
    (r"\[\[relay]]", "[[Relay]]", None),
    (r"(quota = .*)", r"\1\nQUOTA = 5000000", "another letter case"),
    (r"http_port = 7400", "http_port = 7403", "both use port 7403"),
    (r"data/store-0", "data/store-1/", "both have data_directory")])
def test_init_checks_an_edited_configuration(tmp_path, pattern, replacement, message):
    first_output = run_wavelength("init", tmp_path).stdout
    path = tmp_path / "cluster.toml"
    text, count = re.subn(pattern, replacement, path.read_text(), count=1)
    assert count == 1
    path.write_text(text)
    result = run_wavelength("init", tmp_path, check=False)
    if message:
        assert result.returncode == 1 and message in result.stderr
    else:
        assert result.stdout == first_output


def test_package_depends_on_the_program_that_reloads_a_service():
    packaging = Path(__file__).parents[2] / "packaging"
    unit = (packaging / "systemd/wavelength-role@.service.in").read_text()
    assert "ExecReload=/bin/kill " in unit
    dependencies = re.search(r'DEPENDS\s+"(.*)"', (packaging / "CMakeLists.txt").read_text())[1]
    assert "procps" in dependencies.split(", ")
