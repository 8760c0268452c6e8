"""Gathers a run's histories on the coordinator, and summarizes and checks them there."""

import io
import json
import shutil
import subprocess
import tarfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from hosts.file_transfer import (
    TRANSFER_THREAD_COUNT, download_file, wait_for_coordinator, wait_for_json)
from hosts.host import Run, sleep_until, wait_until
from hosts.layout import RunError
from hosts.scenario_file import Table, get_duration_s, list_faults
from hosts.startup import fetch_start_time, write_scenario_copy

# A load process writes its history once a second. One that is later than this loses events.
HISTORY_DELAY_S = 2
MAX_LOG_SIZE = 128 << 10
DOWNLOAD_ATTEMPT_COUNT = 3


def download_files(run: Run, hosts_by_name: dict[str, str], directory: Path) -> list[Path]:
    """Drops the incomplete last line of each file. Returns the files that have a line."""
    def fetch_file(name: str) -> bool:
        if not any(download_file(run.host, hosts_by_name[name], f"{run.public_path}/{name}",
                                 directory / name) for _ in range(DOWNLOAD_ATTEMPT_COUNT)):
            print(f"Warning: {hosts_by_name[name]} did not send {name}")
            return False
        with (directory / name).open("r+b") as file:
            size = file.truncate(file.read().rfind(b"\n") + 1)
        if size == 0:
            (directory / name).unlink()
        return size > 0

    directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(TRANSFER_THREAD_COUNT) as executor:
        results = list(executor.map(fetch_file, hosts_by_name))
    return [directory / name for name, has_arrived in zip(hosts_by_name, results) if has_arrived]


def map_load_parts(run: Run, extension: str) -> dict[str, str]:
    layout = run.host.layout
    return {f"viewers-{part}.{extension}": host
            for host in layout.load for part in layout.list_load_parts(host)}


def download_histories(run: Run, directory: Path) -> None:
    samples = {f"{host}.jsonl": host for host in run.host.layout.list_hosts()}
    download_files(run, map_load_parts(run, "csv") | samples, directory)


def list_history_arguments(run: Run, directory: Path) -> list[str | Path]:
    start_unix_s = json.loads((run.public_directory / "start.json").read_text())["unix_s"]
    return [*sorted(directory.glob("viewers-*.csv")), f"--start-unix-us={start_unix_s * 1_000_000}",
            *(f"--host-samples={file}" for file in sorted(directory.glob("*.jsonl")))]


def get_history_directory(run: Run) -> Path:
    return run.private_directory / "history"


def create_output_directory(run: Run) -> Path:
    directory = run.host.output_directory / run.label
    directory.mkdir(parents=True, exist_ok=True)
    return directory


def print_summary(run: Run, start_s: float, end_s: float | None) -> None:
    """Works during the run, where it first waits for `end_s`, and after `collect`."""
    directory = get_history_directory(run)
    if not (run.public_directory / "collected.json").exists():
        sleep_until(fetch_start_time(run) + (end_s or 0) + HISTORY_DELAY_S)
        directory = run.private_directory / "partial_history"
        download_histories(run, directory)
    interval = [f"--from-s={start_s}", *([f"--to-s={end_s}"] if end_s else [])]
    print(run.host.run_wavelength("summarize", *list_history_arguments(run, directory), *interval))


def finish_host(run: Run, end_s: float) -> None:
    """Ends the viewers, and publishes done.json: the applied faults, and what failed by itself."""
    processes = run.host.run_processes
    viewers = [f"viewers-{part}" for part in run.host.layout.list_load_parts(run.host.name)]
    sleep_until(fetch_start_time(run) + end_s)
    processes.stop_groups(["faults"])
    failures = [f"{node.name} exited without a fault" for node in run.list_nodes(host=run.host.name)
                if node.name in processes.list_names()
                and not processes.find_running_pid(node.name)]
    if end_s < get_duration_s(run.scenario):
        sleep_until(fetch_start_time(run) + end_s + HISTORY_DELAY_S)
    else:
        try:
            wait_until(lambda: None if any(map(processes.find_running_pid, viewers)) else True,
                       run.host.timeout_s / 2, lambda: f"one of {viewers} has not exited")
        except RunError as error:
            failures.append(str(error))
        failures += [f"{name} did not finish its history" for name in viewers
                     if not has_finished_history(run.public_directory / f"{name}.csv")]
    processes.stop_groups(viewers)
    faults_file = run.public_directory / "faults.json"
    faults = json.loads(faults_file.read_text()) if faults_file.exists() else []
    run.publish_json("done.json", {"faults": faults, "failures": failures})


def has_finished_history(file: Path) -> bool:
    """A load process writes this event at the end of the measurement window."""
    return file.exists() and b",played_bytes," in file.read_bytes()


def drop_later_events(file: Path, end_s: float) -> None:
    header, *lines = file.read_bytes().splitlines(keepends=True) or [b""]
    file.write_bytes(header + b"".join(
        line for line in lines if int(line.partition(b",")[0]) <= end_s * 1e6))


def archive_logs(run: Run, target: Path) -> None:
    """Of a long log, the archive has the beginning and the end."""
    hosts_by_name = map_load_parts(run, "log") | {f"{node.name}.log": node.host
                                                  for node in run.nodes}
    with tarfile.open(target, "w:gz", compresslevel=1) as archive:
        for file in download_files(run, hosts_by_name, run.private_directory / "logs"):
            text = file.read_bytes()
            if len(text) > MAX_LOG_SIZE:
                text = text[:MAX_LOG_SIZE // 2] + b"\n...\n" + text[-MAX_LOG_SIZE // 2:]
            entry = tarfile.TarInfo(f"logs/{file.name}")
            entry.size = len(text)
            archive.addfile(entry, io.BytesIO(text))


def write_applied_scenario(run: Run, end_s: float, reports: list[Table]) -> list[str]:
    """Writes the scenario as it happened. Returns a description of each fault that hit no node."""
    faults = [fault for report in reports for fault in report["faults"]]
    applied_indexes = {fault.pop("index") for fault in faults}
    scenario: Table = {**run.scenario, "duration_s": end_s,
                       "fault": [fault for fault in faults if fault["at_s"] <= end_s]}
    if scenario.get("measurement_window_s", [0, 0])[-1] > end_s:
        del scenario["measurement_window_s"]
    write_scenario_copy(run, run.private_directory / "applied.toml", scenario)
    planned_faults = list_faults(run.scenario)
    return [f"the fault {fault} was not applied" for fault in planned_faults
            if fault["at_s"] < end_s and planned_faults.index(fault) not in applied_indexes]


def gather_results(run: Run, end_s: float) -> list[str]:
    """Returns what failed by itself, on any host."""
    directory = get_history_directory(run)
    reports = wait_for_json(run, run.host.layout.list_hosts(), "done.json", run.host.timeout_s)
    failures = [failure for report in reports.values() for failure in report["failures"]]
    failures += write_applied_scenario(run, end_s, list(reports.values()))
    with ThreadPoolExecutor() as executor:
        tasks: list[Future[Any]] = [
            executor.submit(download_histories, run, directory),
            executor.submit(archive_logs, run, create_output_directory(run) / "logs.tar.gz"),
            executor.submit(run.host.run_wavelength, "save-log",
                            run.private_directory / "applied.toml", *run.list_access_options(),
                            f"--token-file={run.scenario_directory}/cluster/operator_token",
                            f"--output={directory}")]
    failures += [str(error) for task in tasks if (error := task.exception())]
    failures += [f"{name} is missing" for name in map_load_parts(run, "csv")
                 if not (directory / name).exists()]
    if end_s < get_duration_s(run.scenario):
        for file in directory.glob("viewers-*.csv"):
            drop_later_events(file, end_s)
    return failures


def collect_results(run: Run, ends_early: bool) -> None:
    """Returns on each host once the coordinator has everything, so that the nodes can stop."""
    if run.host.is_coordinator:
        elapsed_s = max(1, int(time.time()) - fetch_start_time(run))
        run.publish_json("end.json", min(get_duration_s(run.scenario),
                                         elapsed_s if ends_early else float("inf")))
    end_s = wait_for_coordinator(run, "end.json", run.host.timeout_s)
    finish_host(run, end_s)
    if not run.host.is_coordinator:
        wait_for_coordinator(run, "collected.json", 3 * run.host.timeout_s)
        return
    failures = gather_results(run, end_s)
    run.publish_json("collected.json", failures)
    shutil.copy(run.private_directory / "applied.toml", create_output_directory(run))
    print(f"Collected {end_s:g} s of {run.label}", *failures[:20], sep="\n")


def check_results(run: Run) -> None:
    """Needs no other host. Writes summary.txt, report.json and report.html."""
    if not (run.public_directory / "collected.json").exists():
        raise RunError(f"{run.label} has no results; execute the step `collect` on all hosts first")
    directory = get_history_directory(run)
    output_directory = create_output_directory(run)
    result = subprocess.run(
        [run.host.executable, "check", run.private_directory / "applied.toml",
         *list_history_arguments(run, directory), f"--log-directory={directory}",
         f"--max-clock-offset-ms={run.host.layout.max_clock_offset_ms}",
         f"--output={output_directory}"],
        env=run.host.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    failures = json.loads((run.public_directory / "collected.json").read_text())
    summary = "\n".join([result.stdout, *failures])
    (output_directory / "summary.txt").write_text(summary)
    print(summary)
    if result.returncode != 0 or failures:
        raise RunError(f"`wavelength check` exited with {result.returncode}, and the run had "
                       f"{len(failures)} other failures")
