"""A cluster that `wavelength init` configures, with a loopback address and a directory for each
host. Files reach a host only when a test installs them."""

import contextlib
import hmac
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import time
import tomllib
import urllib.error
import urllib.request

from harness import EXECUTABLE, Response, run_wavelength, wait_until

PREVIOUS_EXECUTABLE = os.environ.get("WAVELENGTH_PREVIOUS_EXECUTABLE")
ROLES = {"store": 1, "controller": 2, "origin": 2, "relay": 3}


def sign_viewer_token(key, viewer, lifetime_s=3600):
    claims = f"{viewer}.{int(time.time()) + lifetime_s}"
    signature = hmac.new(key.encode(), f"viewer:{claims}".encode(), "sha256").hexdigest()
    return f"{claims}.{signature[:32]}"


def sign_node_token(directory, key_path, message):
    """Derives a token from the keys in a host's `directory`."""
    def sign(key, text):
        return hmac.new(bytes.fromhex(key), text.encode(), "sha256").hexdigest()[:32]

    def derive_key(path):
        return keys.get(path) or sign(derive_key(path.rpartition("/")[0] or "/"), f"key:{path}")
    keys = dict(map(str.split, (directory / "cluster_secret").read_text().splitlines()[1:-1]))
    return sign(derive_key(key_path), message)


class Site:
    """`executable` writes the configuration and runs the nodes. With `scenario_file`, the cluster
    has that scenario's links and titles, and needs no viewer tokens."""

    def __init__(self, root, stack, roles=ROLES, executable=EXECUTABLE, scenario_file=None):
        self.root, self.directory, self.executable = root, root / "site", executable
        subnet = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        addresses = (f"{subnet}.{index}" for index in range(1, 255))
        options = [f"--{role}={','.join(next(addresses) for _ in range(count))}"
                   for role, count in roles.items()]
        options += ["--scenario", scenario_file] if scenario_file else []
        subprocess.run([executable, "init", self.directory, "--data-directory", root / "data",
                        *options], check=True, capture_output=True)
        if not scenario_file:
            (self.directory / "viewer_key").write_text("the key of the login service\n")
            self.edit_configuration(lambda text: 'viewer_token_key_file = "viewer_key"\n' + text)
        config = tomllib.loads((self.directory / "cluster.toml").read_text())
        self.nodes = {node["name"]: node | {"role": role}
                      for role in roles for node in config[role]}
        self.url = self.get_url("controller-0")
        self.options = ["--url", self.url, "--url", self.get_url("controller-1"),
                        "--ca-file", self.directory / "ca.pem",
                        "--token-file", self.directory / "operator_token"]
        self.context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        self.processes = {}
        stack.callback(lambda: [self.stop_node(name) for name in list(self.processes)])

    def edit_configuration(self, edit):
        path = self.directory / "cluster.toml"
        path.write_text(edit(path.read_text()))
        subprocess.run([self.executable, "init", self.directory], check=True, capture_output=True)

    def read_secret(self, name):
        return (self.directory / name).read_text().strip()

    def get_url(self, name):
        return f"https://{self.nodes[name]['host']}:{self.nodes[name]['http_port']}"

    def get_machine_directory(self, name):
        return self.root / "machines" / name

    def install_files(self, name):
        shutil.copytree(self.directory / "hosts" / self.nodes[name]["host"],
                        self.get_machine_directory(name), dirs_exist_ok=True)
        if (self.directory / "catalog").exists():
            shutil.copytree(self.directory / "catalog",
                            self.get_machine_directory(name) / "catalog", dirs_exist_ok=True)

    def start_node(self, name):
        with open(self.root / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [self.executable, self.nodes[name]["role"], "--name", name,
                 "--config", self.get_machine_directory(name) / "cluster.toml"], stderr=log)

    def stop_node(self, name):
        with self.processes.pop(name) as process:
            process.terminate()

    def restart_node(self, name):
        self.stop_node(name)
        self.start_node(name)

        def is_healthy():
            with contextlib.suppress(OSError):
                return self.send_request("GET", "/healthz", node=name).status == 200
        wait_until(is_healthy, 60)

    def start_nodes(self):
        for name in self.nodes:
            self.install_files(name)
            self.start_node(name)
        self.wait_until_up(name for name in self.nodes if name.startswith(("relay", "origin")))

    def get_availability(self):
        output = self.run_command("status", "--json", check=False).stdout
        return {node["name"]: node["availability"] for node in json.loads(output or "{}").get(
            "nodes", [])}

    def wait_until_up(self, names):
        expected = {(name, "up") for name in names}
        wait_until(lambda: expected <= self.get_availability().items(), 90)

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text()

    def reload_node(self, name, expected_message="Reloaded the credentials"):
        count = self.read_log(name).count(expected_message)
        self.processes[name].send_signal(signal.SIGHUP)
        wait_until(lambda: self.read_log(name).count(expected_message) > count)

    def install_and_reload(self):
        for name in self.processes:
            self.install_files(name)
            self.reload_node(name)

    def rotate_secret(self, secret):
        """Takes one step."""
        run_wavelength("rotate", self.directory, secret)
        self.install_and_reload()

    def run_command(self, *arguments, **options):
        return run_wavelength(*arguments, *self.options, **options)

    def list_events(self, *filters):
        output = self.run_command("events", "--all", "--json", *filters).stdout
        return [json.loads(line) for line in output.splitlines()]

    def open_url(self, url, method="GET", body=None, token=None, headers=None):
        request = urllib.request.Request(
            url, json.dumps(body).encode() if body else None, method=method,
            headers=(headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {}))
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.context))
        try:
            return opener.open(request, timeout=30)
        except urllib.error.HTTPError as error:
            return error

    def send_request(self, method, path, body=None, token=None, node="controller-0"):
        with self.open_url(self.get_url(node) + path, method, body, token) as response:
            return Response(response.status, response.headers, response.read())

    def request_play(self, title, viewer="viewer", key=None):
        token = sign_viewer_token(key or self.read_secret("viewer_key"), viewer)
        return self.send_request(
            "POST", "/v1/streams", {"title": title, "buffer_bytes": 4 << 20}, token)

    def can_use_store(self, directory, port_key="client_port"):
        """Whether etcd accepts the certificate in `directory`."""
        store = self.nodes["store-0"]
        return subprocess.run(
            ["curl", "--silent", "--fail", "--http1.1", "--noproxy", "*",
             "--cacert", self.directory / "ca.pem",
             "--cert", directory / "node.pem", "--key", directory / "node.key",
             f"https://{store['host']}:{store[port_key]}/version"],
            capture_output=True).returncode == 0
