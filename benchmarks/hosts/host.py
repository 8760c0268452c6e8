"""One machine's view of the site directory and of a run."""

import dataclasses
import functools
import http.client
import json
import os
import ssl
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from hosts.layout import Layout, RunError, read_layout
from hosts.processes import ProcessGroups
from hosts.scenario_file import Table, read_toml

ROLES = ["store", "controller", "origin", "relay"]
POLL_INTERVAL_S = 0.5

T = TypeVar("T")


def wait_until(get_result: Callable[[], T | None], timeout_s: float,
               describe_failure: Callable[[], str]) -> T:
    """Returns the first result that is not None."""
    deadline = time.monotonic() + timeout_s
    while (result := get_result()) is None:
        if time.monotonic() > deadline:
            raise RunError(f"after {timeout_s:.0f} s, {describe_failure()}")
        time.sleep(POLL_INTERVAL_S)
    return result


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(0, unix_time_s - time.time()))


@dataclasses.dataclass(frozen=True)
class Host:
    """All paths are absolute."""

    name: str
    site: Path
    data_directory: Path
    output_directory: Path
    timeout_s: float  # Of each wait for other hosts.

    @functools.cached_property
    def layout(self) -> Layout:
        return read_layout(self.site / "site_hosts.toml")

    @property
    def is_coordinator(self) -> bool:
        return self.name == self.layout.coordinator

    @property
    def public_directory(self) -> Path:
        """The other hosts can read its files, so it holds no secret."""
        return self.data_directory / "public"

    @property
    def executable(self) -> Path:
        return self.site / "bin/wavelength"

    @functools.cached_property
    def environment(self) -> dict[str, str]:
        return {**os.environ, "PATH": f"{self.site}/bin:{os.environ['PATH']}",
                "LD_LIBRARY_PATH": f"{self.site}/lib", "XDG_CACHE_HOME": str(self.public_directory)}

    @functools.cached_property
    def run_processes(self) -> ProcessGroups:
        return ProcessGroups(self.data_directory / "run_pids", self.environment)

    @functools.cached_property
    def server_processes(self) -> ProcessGroups:
        return ProcessGroups(self.data_directory / "server_pids", self.environment)

    def run_wavelength(self, *arguments: str | Path) -> str:
        result = subprocess.run([self.executable, *arguments], env=self.environment,
                                capture_output=True, text=True)
        if result.returncode != 0:
            raise RunError(result.stderr.strip() or
                           f"wavelength {arguments[0]} exited with {result.returncode}")
        return result.stdout

    def format_step_command(self, step: str) -> list[str | Path]:
        return [self.site / "run_on_hosts", "step", step, "--host", self.name, "--site", self.site,
                "--data-directory", self.data_directory,
                "--output-directory", self.output_directory]


@dataclasses.dataclass(frozen=True)
class Node:
    name: str
    role: str
    host: str
    http_port: int
    shard: int  # Of a controller, and otherwise 0.


@dataclasses.dataclass(frozen=True)
class Run:
    """One execution of a scenario. Its files are below its label, so no run sees another's."""

    host: Host
    scenario_name: str
    label: str

    @property
    def scenario_directory(self) -> Path:
        return self.host.site / "scenarios" / self.scenario_name

    @property
    def private_directory(self) -> Path:
        return self.host.data_directory / "runs" / self.label

    @property
    def public_path(self) -> str:
        return f"runs/{self.label}"

    @property
    def public_directory(self) -> Path:
        return self.host.public_directory / self.public_path

    @functools.cached_property
    def scenario(self) -> Table:
        return read_toml(self.scenario_directory / "run.toml")

    @functools.cached_property
    def config(self) -> Table:
        return read_toml(self.scenario_directory / "cluster/cluster.toml")

    @functools.cached_property
    def nodes(self) -> list[Node]:
        return [Node(table["name"], role, table["host"], table["http_port"], table.get("shard", 0))
                for role in ROLES for table in self.config[role]]

    def list_nodes(self, role: str | None = None, host: str | None = None) -> list[Node]:
        return [node for node in self.nodes
                if role in (None, node.role) and host in (None, node.host)]

    def list_access_options(self) -> list[str]:
        return [f"--ca-file={self.scenario_directory}/cluster/ca.pem",
                *(f"--url=https://{node.host}:{node.http_port}"
                  for node in self.list_nodes("controller"))]

    def start_node(self, node: Node) -> None:
        self.host.run_processes.start_group(
            node.name, [self.host.executable, node.role, "--name", node.name,
                        "--config", self.private_directory / "cluster.toml"],
            self.public_directory / f"{node.name}.log")

    def publish_json(self, name: str, value: Any) -> None:
        partial_file = self.public_directory / f"{name}.partial"
        partial_file.write_text(json.dumps(value))
        partial_file.replace(self.public_directory / name)

    def fetch_node_body(self, node: Node, target: str, timeout_s: float) -> bytes | None:
        """Returns None unless the node answers with status 200."""
        directory = self.scenario_directory / "cluster"
        token = (directory / "operator_token").read_text().strip()
        connection = http.client.HTTPSConnection(
            node.host, node.http_port, timeout=timeout_s,
            context=ssl.create_default_context(cafile=directory / "ca.pem"))
        try:
            connection.request("GET", target, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()
