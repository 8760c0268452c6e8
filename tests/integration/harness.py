"""Drives the wavelength executable as a user does. conftest.py has the fixtures."""

import http.client
import json
import os
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parents[2]
EXECUTABLE = Path(
    os.environ.get("WAVELENGTH_EXECUTABLE", REPOSITORY / "build/bin/wavelength")).resolve()


def run_wavelength(*arguments, check=True, timeout=120, text=True):
    """Returns the CompletedProcess of one command; with `check`, it must succeed."""
    result = subprocess.run(
        [EXECUTABLE, *map(str, arguments)], capture_output=True, text=text, timeout=timeout)
    assert not check or result.returncode == 0, result.stderr
    return result


def wait_until(get_value, timeout=30):
    """Returns the first true result of get_value()."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition was false for {timeout} s"
        time.sleep(0.05)
    return value


def format_toml(table, prefix=""):
    """Formats a dict. A nested dict is a table, and a list of dicts is an array of tables."""
    values, tables = "", ""
    for key, value in table.items():
        name = prefix + key
        if isinstance(value, dict):
            tables += f"[{name}]\n{format_toml(value, name + '.')}"
        elif isinstance(value, list) and value and isinstance(value[0], dict):
            tables += "".join(f"[[{name}]]\n{format_toml(item, name + '.')}" for item in value)
        else:
            values += f"{key} = {json.dumps(value)}\n"
    return values + tables


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self):
        return json.loads(self.body)


def send_request(method, url, body=None, headers=None, timeout=30):
    """Sends one request and follows no redirect. A `body` that is not bytes is sent as JSON."""
    parts = urlsplit(url)
    headers = dict(headers or {})
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
        headers.setdefault("Content-Type", "application/json")
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
    try:
        connection.request(method, url.split(parts.netloc, 1)[1], body, headers)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    finally:
        connection.close()


class Cluster:
    """A running `wavelength up`, and a context manager that stops it.

    `scenario` is a dict for format_toml, and `arguments` are further options of `up`.
    """

    def __init__(self, directory, scenario=None, arguments=()):
        self.directory = Path(directory)
        self.directory.mkdir(exist_ok=True)
        command = [EXECUTABLE, "up", "--state-directory", self.directory, *arguments]
        if scenario is not None:
            self.scenario_file = self.directory / "scenario.toml"
            self.scenario_file.write_text(format_toml(scenario))
            command += ["--scenario", self.scenario_file]
        self.manifest_file = self.directory / "cluster.json"
        self.manifest_file.unlink(missing_ok=True)
        self.process = subprocess.Popen(command)
        try:
            wait_until(lambda: self.manifest_file.exists() or self.process.poll() is not None, 150)
            assert self.process.poll() is None, "wavelength up exited"
        except BaseException:
            self.process.kill()
            raise
        self.controller_urls = self.read_manifest()["controller_urls"]
        self.url = self.controller_urls[0]
        self.operator_token = (self.directory / "operator_token").read_text().strip()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.stop_cluster()

    def stop_cluster(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        return self.process.wait(timeout=60)

    def read_manifest(self):
        return json.loads(self.manifest_file.read_text())

    def get_node(self, name):
        """Returns the node's name, role, pid and url."""
        return next(node for node in self.read_manifest()["nodes"] if node["name"] == name)

    def run_command(self, *arguments, **options):
        """run_wavelength with --cluster, such as run_command("fault", "kill", "relay-0")."""
        return run_wavelength(*arguments, "--cluster", self.directory, **options)

    def send_request(self, method, path, body=None, headers=None, as_operator=False):
        if as_operator:
            headers = {"Authorization": f"Bearer {self.operator_token}", **(headers or {})}
        return send_request(method, self.url + path, body, headers)
