"""Runs variants of a scenario, for fault_matrix and drop_matrix."""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]

Report = dict[str, Any]

# Those of docs/promises.md: backbone_rtt_ms, access_rtt_ms and access_loss.
NETWORK_PROFILES = {"ideal": (0, 0, 0), "regional": (10, 20, 0.001), "rural": (20, 60, 0.005),
                    "poor": (40, 100, 0.01)}


def create_parser(name: str, description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("pattern", nargs="?", default="", help="selects cases by name")
    parser.add_argument("--executable", type=Path, default=REPOSITORY / "build/bin/wavelength")
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build" / name)
    parser.add_argument("--network", choices=NETWORK_PROFILES, default="ideal",
                        help="appends that profile's [network] table to each scenario")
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


def format_network(profile: str) -> str:
    if profile == "ideal":
        return ""
    backbone_rtt_ms, access_rtt_ms, access_loss = NETWORK_PROFILES[profile]
    return "\n[network]\n" + format_keys(
        backbone_rtt_ms=backbone_rtt_ms, access_rtt_ms=access_rtt_ms, access_loss=access_loss,
        tls=True)


def run_scenario(executable: Path, scenario_text: str, output_directory: Path,
                 is_simulated: bool = False) -> Report:
    """Returns the report of `bench` or `simulate`, with the command's `exit_status` added."""
    output_directory.mkdir(parents=True, exist_ok=True)
    scenario_file = output_directory / "scenario.toml"
    scenario_file.write_text(scenario_text)
    command = ["simulate"] if is_simulated else ["bench", "--output", str(output_directory)]
    result = subprocess.run([executable, *command, scenario_file, "--json"],
                            capture_output=True, text=True)
    if not result.stdout.startswith("{"):
        sys.exit(f"{scenario_file}: {result.stdout}{result.stderr}")
    return {**json.loads(result.stdout), "exit_status": result.returncode}
