"""Background processes that outlive the step that starts them."""

import contextlib
import dataclasses
import os
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

EXIT_POLL_INTERVAL_S = 0.02


def read_start_time(pid: int) -> str | None:
    """Returns None for a process that has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else fields[19]


@dataclasses.dataclass(frozen=True)
class ProcessGroups:
    """NAME.pid has a group leader's ID and start time, so a reused ID never gets a signal."""

    directory: Path
    environment: dict[str, str]

    def start_group(self, name: str, arguments: Sequence[str | Path], log_file: Path) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        with log_file.open("ab") as log:
            process = subprocess.Popen(arguments, env=self.environment, stdin=subprocess.DEVNULL,
                                       stdout=log, stderr=log, start_new_session=True)
        (self.directory / f"{name}.pid").write_text(f"{process.pid} {read_start_time(process.pid)}")

    def list_names(self) -> list[str]:
        """Includes the groups that have exited without stop_groups."""
        return sorted(file.stem for file in self.directory.glob("*.pid"))

    def find_running_pid(self, name: str) -> int | None:
        try:
            pid, start_time = (self.directory / f"{name}.pid").read_text().split()
        except (FileNotFoundError, ValueError):
            return None
        return int(pid) if read_start_time(int(pid)) == start_time else None

    def send_signal(self, name: str, number: signal.Signals) -> None:
        if pid := self.find_running_pid(name):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, number)

    def stop_groups(self, names: list[str]) -> None:
        for name in names:
            self.send_signal(name, signal.SIGKILL)
        for name in names:
            while self.find_running_pid(name):
                time.sleep(EXIT_POLL_INTERVAL_S)
            (self.directory / f"{name}.pid").unlink(missing_ok=True)
