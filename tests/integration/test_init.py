import contextlib
import random
import subprocess
import tomllib

from harness import EXECUTABLE, format_toml, run_wavelength, wait_until


def test_local_configuration_is_private_and_never_replaced(tmp_path):
    run_wavelength("init", tmp_path)
    secret = (tmp_path / "cluster_secret").read_text()
    assert (tmp_path / "cluster_secret").stat().st_mode & 0o777 == 0o600
    assert secret != (tmp_path / "operator_token").read_text()
    assert (tmp_path / "cluster.toml").read_text().count('bind_address = "127.0.0.1"') == 11

    assert "exists" in run_wavelength("init", tmp_path, "--tls", check=False).stderr
    run_wavelength("init", tmp_path)
    assert (tmp_path / "cluster_secret").read_text() == secret


def test_invalid_host_writes_nothing(tmp_path):
    result = run_wavelength("init", tmp_path / "cluster", "--store=a", "--controller=b",
                            "--origin=c", "--relay=../d", check=False)
    assert 'host = "../d"' in result.stderr
    assert not list(tmp_path.iterdir())


def test_origin_site_follows_its_host(tmp_path):
    run_wavelength("init", tmp_path, "--store=a", "--controller=a", "--origin=b=east,c",
                   "--relay=d")
    origins = tomllib.loads((tmp_path / "cluster.toml").read_text())["origin"]
    assert [(origin["host"], origin["site"]) for origin in origins] == [
        ("b", "east"), ("c", "site-0")]


def test_failure_domain_defaults_to_the_host(tmp_path):
    run_wavelength("init", tmp_path, "--store=a", "--controller=a", "--origin=a,a,b",
                   "--relay=c,c,d")
    config = tomllib.loads((tmp_path / "cluster.toml").read_text())
    assert [node.get("failure_domain") or node["host"]
            for node in config["origin"] + config["relay"]] == list("aabccd")


def test_named_host_listens_on_both_address_families(tmp_path):
    run_wavelength("init", tmp_path, "--store=a", "--controller=a", "--origin=a",
                   "--relay=a,10.0.0.1,fd00::1")
    relays = tomllib.loads((tmp_path / "cluster.toml").read_text())["relay"]
    assert [relay["bind_address"] for relay in relays] == ["::", "10.0.0.1", "fd00::1"]


def test_multi_machine_configuration_runs_with_tls(tmp_path):
    # Each loopback address stands for a machine, and has ports of its own.
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    hosts = ",".join(f"{subnet}.{index}" for index in (1, 2, 3))
    output = run_wavelength(
        "init", tmp_path, "--store", hosts, "--controller", f"{subnet}.1", "--origin", hosts,
        "--relay", f"{subnet}.2=north,{subnet}.3=north", "--data-directory", tmp_path / "data")
    lines = output.stdout.splitlines()
    with contextlib.ExitStack() as stack:
        for line in lines:
            if line.startswith("  wavelength"):
                stack.callback(
                    stack.enter_context(subprocess.Popen([EXECUTABLE, *line.split()[1:]])).kill)

        status_command = ["status", "--json", "--url", lines[-1].split()[-1], "--ca-file",
                          tmp_path / "ca.pem", "--token-file", tmp_path / "operator_token"]
        wait_until(lambda: "relay-1" in run_wavelength(*status_command, check=False).stdout, 120)

        etcd_request = ["curl", "--silent", "--fail", "--noproxy", "*", "--cacert",
                        tmp_path / "ca.pem", f"https://{subnet}.1:7401/version"]
        host_directory = tmp_path / "hosts" / f"{subnet}.2"
        credentials = ["--cert", host_directory / "node.pem", "--key", host_directory / "node.key"]
        # The other two members form a quorum, so this one may still be starting.
        wait_until(lambda: subprocess.run(etcd_request + credentials).returncode == 0)
        assert subprocess.run(etcd_request).returncode != 0


def test_scenario_supplies_links_regions_and_titles(tmp_path):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(format_toml({
        "catalog": {"title_count": 2, "duration_s": 10},
        "topology": {"origin_count": 1, "relay_count": 2, "region_count": 2,
                     "relay_egress": "70 Mb/s"}}))
    command = ["init", tmp_path / "site", "--scenario", scenario_file, "--store=a",
               "--controller=b", "--origin=c"]
    result = run_wavelength(*command, "--relay=d", check=False)
    assert "--relay has 1 hosts, but the scenario's topology.relay_count = 2" in result.stderr

    run_wavelength(*command, "--relay=d,e")
    config = tomllib.loads((tmp_path / "site/hosts/e/cluster.toml").read_text())
    relay = config["relay"][1]
    assert (relay["host"], relay["region"], relay["egress"]) == ("e", "region-1", "70 Mb/s")
    assert list((tmp_path / "site" / config["catalog"]["directory"]).iterdir())
