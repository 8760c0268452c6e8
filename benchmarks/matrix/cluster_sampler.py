"""Samples the resource use and the reservations of the cluster of a running `bench`."""

import contextlib
import json
import re
import subprocess
import tomllib
from pathlib import Path

import psutil

MIB = 1 << 20

# Values by "PROCESS/METRIC".
Sample = dict[str, float]


def measure_disk_mib(directory: Path) -> float:
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*")) / MIB


def find_processes(state_directory: Path) -> dict[str, psutil.Process]:
    """Returns the processes by node name. The etcd of store-N is named etcd-N."""
    processes: dict[str, psutil.Process] = {}
    for process in psutil.process_iter(["cmdline"]):
        command = " ".join(process.info["cmdline"] or [])
        match = re.search(r"--name[ =](\S+)", command)
        if match and str(state_directory) in command:
            is_etcd = command.startswith("etcd ")
            processes[match[1].replace("store", "etcd") if is_etcd else match[1]] = process
    return processes


def sample_ledger(state_directory: Path, controller_pid: int) -> Sample:
    """Queries controller-0 in its network namespace. The result is empty if it does not answer."""
    controller = tomllib.loads((state_directory / "cluster.toml").read_text())["controller"][0]
    token = (state_directory / "operator_token").read_text().strip()
    shares_user_namespace = Path(f"/proc/{controller_pid}/ns/user").samefile("/proc/self/ns/user")
    result = subprocess.run(
        ["nsenter", f"--target={controller_pid}", "--net",
         *([] if shares_user_namespace else ["--user", "--preserve-credentials"]),
         "curl", "--fail", "--max-time", "2", "--noproxy", "*", "--header", "@-",
         f"http://{controller['host']}:{controller['http_port']}/v1/resources"],
        input=f"Authorization: Bearer {token}", capture_output=True, text=True)
    if result.returncode:
        return {}
    status = json.loads(result.stdout)
    return {"ledger/stream_count": sum(shard["stream_count"] for shard in status["shards"]),
            **{f"ledger/{key}": sum(abs(resource.get(key, 0)) for resource in status["resources"])
               for amount in ("reserved", "backup_spare", "floor")
               for key in (f"{amount}_bps", f"{amount}_bytes")}}


def sample_cluster(state_directory: Path) -> Sample:
    """Omits the values of a process that exits meanwhile."""
    sample: Sample = {}
    for name, process in find_processes(state_directory).items():
        data_directory = state_directory / "data" / name
        with contextlib.suppress(psutil.Error, FileNotFoundError):
            memory = process.memory_info()
            # Mapped files, such as the catalog, are page cache and cannot leak.
            sample[f"{name}/memory_mib"] = (memory.rss - memory.shared) / MIB
            sample[f"{name}/descriptor_count"] = process.num_fds()
            if data_directory.exists():
                archive_mib = measure_disk_mib(data_directory / "audit")
                sample[f"{name}/disk_mib"] = measure_disk_mib(data_directory) - archive_mib
                if archive_mib:
                    sample[f"{name}/archive_mib"] = archive_mib
            for database in data_directory.glob("etcd/member/snap/db"):
                sample[f"{name}/database_mib"] = database.stat().st_size / MIB
            if name == "controller-0":
                sample |= sample_ledger(state_directory, process.pid)
    return sample
