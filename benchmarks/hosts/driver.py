"""Executes the steps on all hosts through a remote shell."""

import dataclasses
import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hosts.layout import RunError, read_layout
from hosts.scenario_file import get_duration_s, read_toml

PROGRESS_TIME_S = 30


@dataclasses.dataclass(frozen=True)
class Driver:
    site: Path
    remote_shell: list[str]  # Takes a host and a shell command as further arguments.
    remote_directory: str
    timeout_s: float

    def get_host_directory(self, host: str) -> str:
        """Hosts may share a file system, so each has a directory of its own."""
        return f"{self.remote_directory}/{host}"

    def run_commands(self, commands: dict[str, str], input_data: bytes = b"") -> None:
        def run_command(host: str) -> str | None:
            result = subprocess.run([*self.remote_shell, host, commands[host]], input=input_data,
                                    stderr=subprocess.PIPE)
            message = result.stderr.decode(errors="replace").strip()
            return f"{host}: {message or result.returncode}" if result.returncode else None

        with ThreadPoolExecutor(len(commands)) as executor:
            if failures := list(filter(None, executor.map(run_command, commands))):
                raise RunError("\n".join(failures))

    def run_step(self, hosts: list[str], step: str, *options: str) -> None:
        def format_command(host: str) -> str:
            directory = self.get_host_directory(host)
            return shlex.join([
                f"{directory}/site/run_on_hosts", "step", step, f"--host={host}",
                f"--site={directory}/site", f"--data-directory={directory}/data",
                f"--output-directory={directory}/output", f"--timeout-s={self.timeout_s}",
                *options])

        print(f"{time.strftime('%X')} {step}", *options, flush=True)
        self.run_commands({host: format_command(host) for host in hosts})

    def copy_site(self, hosts: list[str]) -> None:
        archive = subprocess.check_output(["tar", "-c", "-C", self.site, "."])
        sites = {host: shlex.quote(f"{self.get_host_directory(host)}/site") for host in hosts}
        self.run_commands({host: f"rm -rf {site} && mkdir -p -m 700 {site} && tar -x -C {site}"
                           for host, site in sites.items()}, archive)

    def fetch_output(self, host: str, label: str, output_directory: Path) -> None:
        source = f"{self.get_host_directory(host)}/output/{label}"
        archive = subprocess.check_output(
            [*self.remote_shell, host, shlex.join(["tar", "-c", "-C", source, "."])])
        output_directory.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "-x", "-C", output_directory], input=archive, check=True)

    def run_scenarios(self, names: list[str], uses_other_load: bool,
                      output_directory: Path) -> None:
        """Stops at the first scenario that fails, and leaves no process on any host."""
        layout = read_layout(self.site / "site_hosts.toml")
        hosts = layout.list_hosts()
        self.copy_site(hosts)
        try:
            self.run_step(hosts, "catalog")
            for name in names:
                label = f"{name}-{time.strftime('%Y%m%d-%H%M%S')}"
                options = [f"--scenario={name}", f"--label={label}"]
                self.run_step(hosts, "stop")
                self.run_step(hosts, "start", *options)
                self.run_step(hosts, "load", *options, *["--other-load"] * uses_other_load)
                scenario = read_toml(self.site / "scenarios" / name / "run.toml")
                if get_duration_s(scenario) > PROGRESS_TIME_S:
                    self.run_step([layout.coordinator], "summarize", *options,
                                  f"--to-s={PROGRESS_TIME_S}")
                self.run_step(hosts, "collect", *options)
                self.run_step(hosts, "stop")
                try:
                    self.run_step([layout.coordinator], "check", *options)
                finally:
                    self.fetch_output(layout.coordinator, label, output_directory / name)
        finally:
            self.run_step(hosts, "shutdown")
