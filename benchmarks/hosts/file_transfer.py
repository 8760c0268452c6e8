"""Each host serves the files of its public directory to the others, read-only, over HTTP."""

import functools
import http.client
import http.server
import io
import ipaddress
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, BinaryIO

from hosts.host import Host, Run, wait_until

TRANSFER_TIMEOUT_S = 10
TRANSFER_THREAD_COUNT = 32
BLOCK_SIZE = 1 << 20


class FileHandler(http.server.SimpleHTTPRequestHandler):
    def copyfile(self, source: Any, outputfile: Any) -> None:
        self.connection.sendfile(source)

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


class FileServer(http.server.ThreadingHTTPServer):
    request_queue_size = 4096  # All hosts poll the coordinator at once.


def serve_files(host: Host) -> None:
    try:
        address = str(ipaddress.IPv4Address(host.name))
    except ValueError:
        address = "0.0.0.0"
    handler = functools.partial(FileHandler, directory=str(host.public_directory))
    FileServer((address, host.layout.file_port), handler).serve_forever()


def start_file_server(host: Host) -> None:
    """Does nothing if the server is running."""
    host.public_directory.mkdir(parents=True, exist_ok=True)
    log_file = host.data_directory / "file_server.log"
    if not host.server_processes.find_running_pid("files"):
        host.server_processes.start_group("files", host.format_step_command("serve"), log_file)
    wait_until(lambda: copy_remote_file(host, host.name, "", io.BytesIO()) or None,
               TRANSFER_TIMEOUT_S,
               lambda: f"port {host.layout.file_port} serves no files: {log_file.read_text()}")


def copy_remote_file(host: Host, peer: str, path: str, output: BinaryIO) -> bool:
    """Returns whether `output` got the whole file. Of a growing file, it gets a prefix."""
    connection = http.client.HTTPConnection(peer, host.layout.file_port, timeout=TRANSFER_TIMEOUT_S)
    try:
        connection.request("GET", f"/{path}")
        response = connection.getresponse()
        if response.status != 200:
            return False
        shutil.copyfileobj(response, output, BLOCK_SIZE)
        return not response.length
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def download_file(host: Host, peer: str, path: str, target: Path) -> bool:
    """Returns whether it has replaced `target`."""
    partial_file = target.with_name(f"{target.name}.partial")
    with partial_file.open("wb") as output:
        is_complete = copy_remote_file(host, peer, path, output)
    if is_complete:
        partial_file.replace(target)
    partial_file.unlink(missing_ok=True)
    return is_complete


def wait_for_json(run: Run, peers: list[str], name: str, timeout_s: float) -> dict[str, Any]:
    """Returns the value that each of `peers` publishes under `name`."""
    values: dict[str, Any] = {}

    def fetch_value(peer: str) -> None:
        output = io.BytesIO()
        if copy_remote_file(run.host, peer, f"{run.public_path}/{name}", output):
            values[peer] = json.loads(output.getvalue())

    def list_missing_peers() -> list[str]:
        return [peer for peer in peers if peer not in values]

    def fetch_values() -> dict[str, Any] | None:
        with ThreadPoolExecutor(TRANSFER_THREAD_COUNT) as executor:
            list(executor.map(fetch_value, list_missing_peers()))
        return None if list_missing_peers() else values

    return wait_until(fetch_values, timeout_s,
                      lambda: f"{name} of {run.label} is missing on {list_missing_peers()}")


def wait_for_coordinator(run: Run, name: str, timeout_s: float) -> Any:
    coordinator = run.host.layout.coordinator
    return wait_for_json(run, [coordinator], name, timeout_s)[coordinator]
