"""Runs variants of a scenario, for fault_matrix and drop_matrix."""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
MAX_MEASURED_OVERCOMMIT_S = 2

Report = dict[str, Any]


def create_parser(name: str, description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("pattern", nargs="?", default="", help="selects cases by name")
    parser.add_argument("--executable", type=Path, default=REPOSITORY / "build/bin/wavelength")
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build" / name)
    parser.add_argument("--network", metavar="PROFILE", help="as in `wavelength bench`")
    parser.add_argument("--hls-fraction", type=float, metavar="FRACTION",
                        help="of the viewers: they are segment players")
    return parser


def add_parallel_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--jobs", type=int, default=1, help="runs in parallel")
    parser.add_argument("--shard", type=int, nargs=2, default=[0, 1], metavar=("INDEX", "COUNT"),
                        help="runs one of COUNT parts of about equal duration; INDEX starts at 0")


def select_shard(parser: argparse.ArgumentParser, shard: list[int], names: list[str]) -> list[str]:
    index, count = shard
    if not 0 <= index < count:
        parser.error(f"--shard INDEX is {index}; expected 0 <= INDEX < COUNT ({count})")
    return names[index::count]


def format_keys(**keys: object) -> str:
    """Returns TOML assignments of numbers, strings and lists."""
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def format_fault(at_s: float, action: str, target: str, **keys: object) -> str:
    return "\n[[fault]]\n" + format_keys(at_s=at_s, action=action, target=target, **keys)


def run_scenario(options: argparse.Namespace, scenario_text: str, output_directory: Path,
                 is_simulated: bool = False) -> Report:
    """Returns the report of `bench` or `simulate`, with the command's `exit_status` added.

    `options` are those of create_parser. Reservations that exceed a link's measured rate for over
    MAX_MEASURED_OVERCOMMIT_S also fail a simulated run, and are added to `first_violations`.
    """
    output_directory.mkdir(parents=True, exist_ok=True)
    scenario_file = output_directory / "scenario.toml"
    if options.hls_fraction is not None:
        scenario_text = scenario_text.replace(
            "[load]\n", "[load]\n" + format_keys(hls_fraction=options.hls_fraction), 1)
    scenario_file.write_text(scenario_text)
    command = ["simulate"] if is_simulated else ["bench", "--output", str(output_directory)]
    if options.network:
        command += ["--network", options.network]
    result = subprocess.run([options.executable, *command, scenario_file, "--json"],
                            capture_output=True, text=True)
    if not result.stdout.startswith("{"):
        sys.exit(f"{scenario_file}: {result.stdout}{result.stderr}")
    report: Report = {**json.loads(result.stdout), "exit_status": result.returncode}
    if (overcommit_s := report["max_measured_overcommit_s"]) > MAX_MEASURED_OVERCOMMIT_S:
        report["exit_status"] = result.returncode or 1
        report["first_violations"].append(
            f"max_measured_overcommit_s is {overcommit_s:.3f}; "
            f"expected at most {MAX_MEASURED_OVERCOMMIT_S}")
    return report
