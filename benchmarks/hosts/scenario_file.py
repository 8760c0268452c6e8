"""Reads and writes scenarios as dictionaries. `wavelength` validates them."""

import json
import tomllib
from pathlib import Path
from typing import Any

Table = dict[str, Any]


def lower_keys(value: Any) -> Any:
    if isinstance(value, dict):
        return {key.lower(): lower_keys(member) for key, member in value.items()}
    return [lower_keys(element) for element in value] if isinstance(value, list) else value


def read_toml(path: Path) -> Table:
    """Like `wavelength`, this ignores the letter case of keys."""
    table: Table = lower_keys(tomllib.loads(path.read_text(encoding="utf-8-sig")))
    return table


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(value[key])}" for key in value) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


def write_toml(path: Path, table: Table) -> None:
    path.write_text("".join(f"{key} = {format_value(value)}\n" for key, value in table.items()),
                    encoding="utf-8")


def list_faults(scenario: Table) -> list[Table]:
    return sorted(scenario.get("fault", []), key=lambda fault: float(fault["at_s"]))


def get_duration_s(scenario: Table) -> float:
    return float(scenario.get("duration_s", 60))
