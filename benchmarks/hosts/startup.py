"""Starts and stops the nodes and the viewers of one host."""

import json
import shutil
import time
from pathlib import Path

from hosts.catalog import CATALOGS_PATH, list_readers, read_catalog_files
from hosts.file_transfer import start_file_server, wait_for_coordinator, wait_for_json
from hosts.host import Host, Run, wait_until
from hosts.layout import RunError
from hosts.scenario_file import write_toml

STATUS_TIMEOUT_S = 5
# Covers a host's poll of the start time, and a load process's reading of its scenario.
START_DELAY_S = 4
REQUESTS_BYTES_PER_SECOND = 5 << 20
# These concern only the cluster, and release 0.3.0 refuses them.
CLUSTER_KEYS = ["measure_capacity", "admission", "fault"]


def start_nodes(run: Run) -> None:
    host = run.host
    if names := [name for name in host.run_processes.list_names()
                 if host.run_processes.find_running_pid(name)]:
        raise RunError(f"{names} still run; execute the step `stop` on all hosts first")
    if run.private_directory.exists():
        raise RunError(f"--label {run.label} was used before; choose another")
    catalog_files = [host.public_directory / CATALOGS_PATH / file
                     for file in read_catalog_files(run.scenario_directory)]
    if host.name in list_readers(host.layout) and not all(map(Path.exists, catalog_files)):
        raise RunError("the catalog is incomplete; execute the step `catalog` on all hosts first")
    host.run_processes.stop_groups(host.run_processes.list_names())
    for directory in host.data_directory.glob("runs/*/data"):
        shutil.rmtree(directory)
    start_file_server(host)
    run.private_directory.mkdir(parents=True, mode=0o700)
    run.public_directory.mkdir(parents=True)
    if nodes := run.list_nodes(host=host.name):
        for file in (run.scenario_directory / "cluster/hosts" / host.name).iterdir():
            shutil.copy(file, run.private_directory)
        if catalog_files:
            (run.private_directory / "catalog").symlink_to(catalog_files[0].parent)
    for node in nodes:
        run.start_node(node)
    host.run_processes.start_group(
        "sampler", [host.executable, "sample-host", host.run_processes.directory,
                    "--output", run.public_directory / f"{host.name}.jsonl"],
        run.public_directory / "sampler.log")


def list_unready_parts(run: Run) -> list[str]:
    """Returns what keeps the cluster from admitting streams on every link."""
    controllers = run.list_nodes("controller")
    if unhealthy := [node.name for node in controllers
                     if run.fetch_node_body(node, "/healthz", STATUS_TIMEOUT_S) is None]:
        return unhealthy
    body = run.fetch_node_body(controllers[0], "/v1/resources", STATUS_TIMEOUT_S)
    status = json.loads(body) if body else None
    if status is None or not all(shard["available"] for shard in status["shards"]):
        return ["a shard's leader"]
    ready_links = {resource["name"] for resource in status["resources"]
                   if resource.get("measured_bps") and resource["availability"] == "up"}
    links = [f"{node.name}/{direction}" for role, direction in
             [("origin", "egress"), ("relay", "ingress"), ("relay", "egress")]
             for node in run.list_nodes(role)]
    return [link for link in links if link not in ready_links]


def publish_start_time(run: Run) -> None:
    """Waits for every host and link, so that a step that begins late delays the whole load."""
    try:
        wait_for_json(run, run.host.layout.list_hosts(), "ready.json", run.host.timeout_s)
        wait_until(lambda: None if list_unready_parts(run) else True, run.host.timeout_s,
                   lambda: f"these are not ready: {list_unready_parts(run)[:20]}")
    except RunError as error:
        run.publish_json("start.json", {"error": str(error)})
        raise
    requests_size = sum(file.stat().st_size for file in run.scenario_directory.glob("requests.csv"))
    delay_s = START_DELAY_S + requests_size / REQUESTS_BYTES_PER_SECOND
    run.publish_json("start.json", {"unix_s": int(time.time() + delay_s) + 1})


def fetch_start_time(run: Run) -> int:
    start = wait_for_coordinator(run, "start.json", 3 * run.host.timeout_s)
    if "error" in start:
        raise RunError(f"{run.host.layout.coordinator} did not start the load")
    return int(start["unix_s"])


def write_scenario_copy(run: Run, path: Path, scenario: dict[str, object]) -> None:
    """The copy finds the requests file and the traces of the original."""
    for file in run.scenario_directory.iterdir():
        link = path.parent / file.name
        if file.is_file() and not link.is_symlink():
            link.symlink_to(file)
    write_toml(path, scenario)


def start_load(run: Run, uses_other_load: bool) -> None:
    """Returns before the scenario's time 0."""
    host = run.host
    executable = host.site / "bin/wavelength-other" if uses_other_load else host.executable
    if not executable.exists():
        raise RunError("--other-load needs a site from `prepare --load-executable`")
    run.publish_json("ready.json", True)
    if host.is_coordinator:
        publish_start_time(run)
    start_unix_s = fetch_start_time(run)
    scenario_file = run.private_directory / "load.toml"
    write_scenario_copy(run, scenario_file, {key: value for key, value in run.scenario.items()
                                             if key not in CLUSTER_KEYS})
    for part in host.layout.list_load_parts(host.name):
        host.run_processes.start_group(
            f"viewers-{part}",
            [executable, "load", scenario_file, *run.list_access_options(),
             f"--start-unix-us={start_unix_s * 1_000_000}", f"--part-index={part}",
             f"--part-count={host.layout.count_load_parts()}",
             f"--output={run.public_directory}/viewers-{part}.csv"],
            run.public_directory / f"viewers-{part}.log")
    if run.scenario.get("fault") and run.list_nodes(host=host.name):
        host.run_processes.start_group(
            "faults", [*host.format_step_command("faults"), "--scenario", run.scenario_name,
                       "--label", run.label], run.public_directory / "faults.log")


def stop_run(host: Host) -> None:
    # The process that applies faults goes first, since it can start nodes.
    host.run_processes.stop_groups(["faults"])
    host.run_processes.stop_groups(host.run_processes.list_names())
