"""The hosts file, which assigns the roles of a scenario to machines."""

import dataclasses
import re
import tomllib
from pathlib import Path

HOST_LIST_KEYS = ["stores", "controllers", "origins", "relays", "load"]


class RunError(Exception):
    """A failure whose message is complete without a traceback."""


@dataclasses.dataclass(frozen=True)
class Layout:
    coordinator: str  # Chooses the start time, gathers the results and checks them.
    stores: list[str]
    controllers: list[str]
    origins: list[str]
    relays: list[str]
    load: list[str]
    load_processes_per_host: int = 2
    file_port: int = 7399
    first_port: int = 7400
    max_clock_offset_ms: int = 5

    def list_hosts(self) -> list[str]:
        hosts = [host for key in HOST_LIST_KEYS for host in getattr(self, key)]
        return list(dict.fromkeys([self.coordinator, *hosts]))

    def count_load_parts(self) -> int:
        return len(self.load) * self.load_processes_per_host

    def list_load_parts(self, host: str) -> list[int]:
        return [part for part in range(self.count_load_parts())
                if self.load[part // self.load_processes_per_host] == host]


def read_layout(path: Path) -> Layout:
    try:
        layout = Layout(**tomllib.loads(path.read_text(encoding="utf-8-sig")))
    except (tomllib.TOMLDecodeError, TypeError) as error:
        raise RunError(f"{path}: {error}") from error
    for key, value in dataclasses.asdict(layout).items():
        if key in HOST_LIST_KEYS and not (isinstance(value, list) and value):
            raise RunError(f"{path}: {key} = {value!r}; expected a list of at least one host")
        if key in ["coordinator", *HOST_LIST_KEYS]:
            for host in value if key != "coordinator" else [value]:
                if not (isinstance(host, str) and re.fullmatch(r"\w[\w.-]*", host)):
                    raise RunError(f"{path}: {key} has {host!r}; expected a name or IPv4 address")
        elif not isinstance(value, int) or value < (key != "max_clock_offset_ms"):
            raise RunError(f"{path}: {key} = {value!r}; expected a positive integer")
    return layout


def spread_nodes(hosts: list[str], node_count: int) -> list[str]:
    """Returns the host of each node. A host gets consecutive nodes."""
    return [hosts[index * len(hosts) // node_count] for index in range(node_count)]
