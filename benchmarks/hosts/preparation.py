"""Writes the site directory: everything that the hosts need, except the catalog."""

import json
import re
import shutil
import subprocess
from pathlib import Path

from hosts.faults import validate_faults
from hosts.layout import Layout, RunError, read_layout, spread_nodes
from hosts.scenario_file import read_toml, write_toml

# The dynamic loader of a host works only with its own C library.
HOST_LIBRARIES = re.compile(r"ld-linux|lib(c|m|dl|rt|pthread|resolv)\.so")
SCRIPT_DIRECTORY = Path(__file__).resolve().parents[1]


def run_tool(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode != 0:
        raise RunError(result.stderr.strip() or f"{arguments[0]} exited with {result.returncode}")
    return result.stdout


def bundle_executable(source: Path, site: Path, name: str) -> None:
    run_tool("strip", "--strip-debug", "-o", site / "bin" / name, source)
    listing = subprocess.run(["ldd", source], capture_output=True, text=True).stdout
    for library, path in re.findall(r"(\S+) => (/\S+)", listing):
        if not HOST_LIBRARIES.match(library):
            shutil.copy(path, site / "lib" / library)


def copy_scenario(source: Path, directory: Path) -> Path:
    """Also copies the files that the scenario names. Returns the path of the copy."""
    def copy_input(path: str, name: str) -> str:
        shutil.copyfile(source.parent / path, directory / name)
        return name

    scenario = read_toml(source)
    if "requests" in scenario:
        scenario["requests"] = copy_input(scenario["requests"], "requests.csv")
    if traces := scenario.get("catalog", {}).get("traces"):
        scenario["catalog"]["traces"] = [copy_input(path, f"{index}-{Path(path).name}")
                                         for index, path in enumerate(traces)]
    write_toml(directory / "run.toml", scenario)
    return directory / "run.toml"


def prepare_scenario(source: Path, layout: Layout, executable: Path, directory: Path) -> None:
    catalog_files = run_tool(executable, "build-catalog", source, "--list").splitlines()
    directory.mkdir(parents=True)
    (directory / "catalog_files.json").write_text(
        json.dumps(["/".join(Path(file).parts[-2:]) for file in catalog_files]))
    scenario_file = copy_scenario(source, directory)
    scenario = read_toml(scenario_file)
    topology = scenario.get("topology", {})
    hosts_by_option = {
        "--store": spread_nodes(layout.stores, 3),
        "--controller": spread_nodes(layout.controllers, 2 * topology.get("shard_count", 1)),
        "--origin": spread_nodes(layout.origins, topology.get("origin_count", 3)),
        "--relay": spread_nodes(layout.relays, topology.get("relay_count", 3))}
    run_tool(executable, "init", directory / "cluster", "--scenario", scenario_file,
             "--omit-catalog", "--tls", "--data-directory", "data",
             f"--first-port={layout.first_port}",
             *(f"{option}={','.join(hosts)}" for option, hosts in hosts_by_option.items()))
    validate_faults(scenario, source)


def prepare_site(scenario_files: list[Path], hosts_file: Path, executable: Path,
                 load_executable: Path | None, site: Path) -> None:
    """Replaces the contents of an earlier call. A scenario has the name of its file."""
    layout = read_layout(hosts_file)
    hosts_text = hosts_file.read_bytes()
    if len({file.stem for file in scenario_files}) < len(scenario_files):
        raise RunError("two scenario files have the same name")
    if (etcd := shutil.which("etcd")) is None:
        raise RunError("etcd is not in PATH")
    if site.exists() and any(site.iterdir()) and not (site / "site_hosts.toml").exists():
        raise RunError(f"{site} is neither empty nor the result of an earlier `prepare`")
    for name in ["bin", "lib", "hosts", "scenarios"]:
        shutil.rmtree(site / name, ignore_errors=True)
        (site / name).mkdir(parents=True)
    (site / "site_hosts.toml").write_bytes(hosts_text)
    shutil.copy(SCRIPT_DIRECTORY / "run_on_hosts", site)
    for module in (SCRIPT_DIRECTORY / "hosts").glob("*.py"):
        shutil.copy(module, site / "hosts")
    bundle_executable(executable, site, "wavelength")
    bundle_executable(Path(etcd), site, "etcd")
    if load_executable:
        bundle_executable(load_executable, site, "wavelength-other")
    for file in scenario_files:
        prepare_scenario(file, layout, executable, site / "scenarios" / file.stem)
