"""A reload with a public certificate that viewers would refuse."""

import contextlib
import subprocess

from site_support import Site

PUBLIC_KEYS = 'public_certificate_file = "public.pem"\npublic_key_file = "public.key"\n'


def issue_certificate(directory, name, issuer=None, hosts=()):
    options = ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    if hosts:
        options += ["-addext", "subjectAltName=" + ",".join(f"DNS:{host}" for host in hosts)]
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj",
                    f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem", *options],
                   cwd=directory, check=True, capture_output=True)
    return (directory / f"{name}.pem").read_text()


def test_reload_refuses_a_cut_chain_and_the_loss_of_the_public_host(tmp_path):
    issue_certificate(tmp_path, "root")
    intermediate = issue_certificate(tmp_path, "intermediate", "root")

    def install_certificate(directory, hosts, chain):
        leaf = issue_certificate(tmp_path, "leaf", "intermediate", hosts)
        (directory / "public.pem").write_text(leaf + chain)
        (directory / "public.key").write_text((tmp_path / "leaf.key").read_text())

    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, {"store": 1, "controller": 2, "origin": 1, "relay": 1})
        hosts = ["relay.vod.test", "www.vod.test"]
        install_certificate(site.directory, hosts, intermediate)
        site.edit_configuration(lambda text: text.replace("[tls]\n", "[tls]\n" + PUBLIC_KEYS))
        site.edit_configuration(lambda text: text.replace(
            'name = "relay-0"\n', 'name = "relay-0"\npublic_url = "https://relay.vod.test"\n'))
        site.start_nodes()
        for new_hosts, chain, message in (
                (hosts, "", "its chain is incomplete"),
                (hosts, intermediate[:200], "cannot load the TLS certificate"),
                (hosts[1:], intermediate, "lacks the name relay.vod.test"),
                (hosts[:1], intermediate, "Reloaded the credentials"),
                (["*.vod.test"], intermediate, "Reloaded the credentials")):
            install_certificate(site.get_machine_directory("relay-0"), new_hosts, chain)
            site.reload_node("relay-0", message)
