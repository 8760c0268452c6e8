"""The commands `run`, `prepare` and `step`."""

import argparse
import re
import shlex
import subprocess
import sys
from pathlib import Path

from hosts.catalog import distribute_catalogs
from hosts.driver import Driver
from hosts.faults import apply_faults
from hosts.file_transfer import serve_files
from hosts.host import Host, Run
from hosts.layout import RunError
from hosts.preparation import SCRIPT_DIRECTORY, prepare_site
from hosts.results import check_results, collect_results, print_summary
from hosts.startup import fetch_start_time, start_load, start_nodes, stop_run

STEPS = """steps, each with the same options on all hosts:
  catalog    builds and copies the catalogs of all scenarios
  start      starts the nodes; `stop` must have finished on all hosts
  load       waits until the cluster admits, then starts the viewers and the faults' timers
  summarize  prints the plays and the hosts' load from --from-s to --to-s, during or after a run
  collect    waits for the run's end, or with --early ends it, and gathers the results
  stop       kills the nodes and viewers
  check      checks the collected results, and writes the reports to the output directory
  shutdown   is `stop`, and also ends the file server
The steps `serve` and `faults` are the background processes of the others."""
HOST_STEPS = ["catalog", "stop", "shutdown", "serve"]
RUN_STEPS = ["start", "load", "summarize", "collect", "check", "faults"]


def add_site_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenarios", type=Path, nargs="+", metavar="SCENARIO")
    parser.add_argument("--hosts", type=Path, required=True, help="the hosts file")
    parser.add_argument("--executable", type=Path,
                        default=SCRIPT_DIRECTORY.parent / "build/bin/wavelength")
    parser.add_argument("--load-executable", type=Path,
                        help="runs the viewers instead, such as an older release")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description="Runs scenarios on separate machines.")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="does everything through a remote shell")
    add_site_options(run)
    run.add_argument("--output", type=Path, required=True, help="gets site/ and each report")
    run.add_argument("--remote-shell", default="ssh", help="takes a host and a shell command")
    run.add_argument("--remote-directory", default="/var/tmp/wavelength")

    prepare = commands.add_parser("prepare", help="writes the directory that every host needs")
    add_site_options(prepare)
    step = commands.add_parser("step", help="executes one step on this host", epilog=STEPS,
                               formatter_class=argparse.RawDescriptionHelpFormatter)
    step.add_argument("step", choices=HOST_STEPS + RUN_STEPS, metavar="STEP")
    step.add_argument("--host", required=True, help="this host's name in the hosts file")
    step.add_argument("--data-directory", type=Path, required=True)
    step.add_argument("--output-directory", type=Path, required=True)
    step.add_argument("--scenario", help="the name of a prepared file, without its extension")
    step.add_argument("--label", help="a new name for each run (default: the scenario's)")
    step.add_argument("--other-load", action="store_true", help="uses --load-executable")
    step.add_argument("--early", action="store_true")
    step.add_argument("--from-s", type=float, default=0)
    step.add_argument("--to-s", type=float)
    for command in [prepare, step]:
        command.add_argument("--site", type=Path, required=True)
    for command in [run, step]:
        command.add_argument("--timeout-s", type=float, default=180,
                             help="the longest wait for another host")
    return parser


def select_run(host: Host, options: argparse.Namespace) -> Run:
    names = sorted(directory.name for directory in (host.site / "scenarios").iterdir())
    if options.scenario not in names:
        raise RunError(f"--scenario is {options.scenario}; expected one of {names}")
    label = options.label or options.scenario
    if not re.fullmatch(r"\w[\w.-]*", label, re.ASCII):
        raise RunError(f"the label is {label!r}; expected letters, digits, '_', '.' and '-'")
    return Run(host, options.scenario, label)


def execute_step(options: argparse.Namespace) -> None:
    host = Host(options.host, options.site.resolve(), options.data_directory.resolve(),
                options.output_directory.resolve(), options.timeout_s)
    if host.name not in host.layout.list_hosts():
        raise RunError(f"--host {host.name} is not in the hosts file")
    match options.step:
        case "catalog":
            distribute_catalogs(host)
        case "serve":
            serve_files(host)
        case "stop":
            stop_run(host)
        case "shutdown":
            stop_run(host)
            host.server_processes.stop_groups(host.server_processes.list_names())
        case "start":
            start_nodes(select_run(host, options))
        case "load":
            start_load(select_run(host, options), options.other_load)
        case "faults":
            run = select_run(host, options)
            apply_faults(run, fetch_start_time(run))
        case "collect":
            collect_results(select_run(host, options), options.early)
        case "summarize" if host.is_coordinator:
            print_summary(select_run(host, options), options.from_s, options.to_s)
        case "check" if host.is_coordinator:
            check_results(select_run(host, options))


def execute_command(options: argparse.Namespace) -> None:
    if options.command == "step":
        return execute_step(options)
    site = options.site if options.command == "prepare" else options.output / "site"
    prepare_site(options.scenarios, options.hosts, options.executable.resolve(),
                 options.load_executable, site)
    if options.command == "run":
        driver = Driver(site, shlex.split(options.remote_shell), options.remote_directory,
                        options.timeout_s)
        driver.run_scenarios([file.stem for file in options.scenarios],
                             options.load_executable is not None, options.output)


def main() -> int:
    try:
        execute_command(create_parser().parse_args())
    except (RunError, OSError, subprocess.CalledProcessError) as error:
        print(f"run_on_hosts: {error}", file=sys.stderr)
        return 1
    return 0
