"""Samples the resource use and the reservations of the cluster of a running `bench`."""

import contextlib
import json
import re
import socket
import subprocess
import sys
import time
import tomllib
from collections import Counter
from pathlib import Path

import psutil

MIB = 1 << 20
METRICS_BY_GAUGE = {"heap_allocated_bytes": "heap_mib", "relay_buffer_used_bytes": "pool_mib"}
TCP_ESTABLISHED = 1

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


def count_connections_by_remote_host(pid: int) -> Counter[str]:
    """Counts the established TCP connections in the network namespace of process `pid`."""
    rows = (line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:])
    # A socket can appear twice if the table changes while it is read.
    connections = {(row[1], row[2]) for row in rows if int(row[3], 16) == TCP_ESTABLISHED}
    return Counter(socket.inet_ntoa(int(remote.split(":")[0], 16).to_bytes(4, sys.byteorder))
                   for _, remote in connections)


def sample_load(state_directory: Path) -> Sample:
    """Counts each node's connections at the viewers' end, so one that a node leaks is not counted.

    The load processes share one network namespace. Returns {} if none is running.
    """
    for process in psutil.process_iter(["cmdline"]):
        command = " ".join(process.info["cmdline"] or [])
        match = re.search(r" load .*--start-monotonic-us=(\d+)", command)
        # Without TLS, only the paths of the scenario and the output identify the run.
        if match and f"{state_directory.parent}/" in command:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                counts = count_connections_by_remote_host(process.pid)
                config = tomllib.loads((state_directory / "cluster.toml").read_text())
                return {"load/time_s": time.monotonic() - int(match[1]) / 1e6,
                        **{f"{node['name']}/viewer_connection_count": counts[node["host"]]
                           for node in config["controller"] + config["relay"]}}
    return {}


def measure_pool_mib(relay_pid: int) -> float:
    """The resident part of a relay's block pool, its only mapping with MADV_HUGEPAGE."""
    mappings = re.findall(r"(?ms)^Rss: +(\d+) kB.*?^VmFlags:(.*?)$",
                          Path(f"/proc/{relay_pid}/smaps").read_text())
    return sum(int(size_kib) for size_kib, flags in mappings if "hg" in flags.split()) / 1024


def fetch_text(state_directory: Path, name: str, pid: int, path: str) -> str:
    """Queries a node in its network namespace. Returns "" if it does not answer."""
    role, index = name.split("-")
    config = tomllib.loads((state_directory / "cluster.toml").read_text())
    node = config[role][int(index)]
    ca_file = config.get("tls", {}).get("ca_file")
    token = (state_directory / "operator_token").read_text().strip()
    shares_user_namespace = Path(f"/proc/{pid}/ns/user").samefile("/proc/self/ns/user")
    result = subprocess.run(
        ["nsenter", f"--target={pid}", "--net",
         *([] if shares_user_namespace else ["--user", "--preserve-credentials"]),
         "curl", "--fail", "--max-time", "2", "--noproxy", "*", "--header", "@-",
         *(["--cacert", str(state_directory / ca_file)] if ca_file else []),
         f"{'https' if ca_file else 'http'}://{node['host']}:{node['http_port']}{path}"],
        input=f"Authorization: Bearer {token}", capture_output=True, text=True)
    return "" if result.returncode else result.stdout


def sample_gauges(state_directory: Path, name: str, pid: int) -> Sample:
    text = fetch_text(state_directory, name, pid, "/metrics")
    values = dict(re.findall(r"(?m)^wavelength_(\w+) (\S+)", text))
    sample = {f"{name}/{metric}": float(values[gauge]) / MIB
              for gauge, metric in METRICS_BY_GAUGE.items() if gauge in values}
    if match := re.search(r"(?m)^wavelength_leader\{.*\} (\S+)", text):
        sample[f"{name}/is_leader"] = float(match[1])
    return sample


def sample_ledger(state_directory: Path, controller_pid: int) -> Sample:
    """Returns {} unless every shard answers, because a missing count is not 0."""
    text = fetch_text(state_directory, "controller-0", controller_pid, "/v1/resources")
    status = json.loads(text or "{}")
    shards = status.get("shards")
    if not shards or not all(shard["available"] for shard in shards):
        return {}
    return {**{f"ledger/{key}": sum(shard[key] for shard in shards)
               for key in ("stream_count", "parked_count", "cache_fill_count")},
            **{f"ledger/{key}": sum(abs(resource.get(key, 0)) for resource in status["resources"])
               for amount in ("reserved", "backup_spare", "floor")
               for key in (f"{amount}_bps", f"{amount}_bytes")}}


def sample_cluster(state_directory: Path) -> Sample:
    """Omits the values of a process that exits meanwhile."""
    sample = sample_load(state_directory)
    for name, process in find_processes(state_directory).items():
        data_directory = state_directory / "data" / name
        with contextlib.suppress(psutil.Error, FileNotFoundError, ProcessLookupError):
            memory = process.memory_info()
            # Mapped files, such as the catalog, are page cache and cannot leak.
            memory_mib = (memory.rss - memory.shared) / MIB
            if name.startswith("relay"):
                # The fixed pool stays resident up to its peak use. pool_mib shows its leaks.
                memory_mib -= measure_pool_mib(process.pid)
            sample[f"{name}/age_s"] = time.time() - process.create_time()
            sample[f"{name}/memory_mib"] = memory_mib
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
            if name.startswith(("controller", "relay")):
                sample |= sample_gauges(state_directory, name, process.pid)
    return sample
