"""Three `wavelength store` processes on a loopback address of their own."""

import base64
import json
import os
import shutil
import signal
import ssl
import subprocess
import urllib.request

from harness import EXECUTABLE, wait_until

MEMBERS = (0, 1, 2)
HTTP_PORT, CLIENT_PORT, PEER_PORT = 23200, 23210, 23220


def encode_bytes(text):
    return base64.b64encode(text.encode()).decode()


class StoreCluster:
    def __init__(self, directory, uses_tls=False):
        pid = os.getpid()
        self.host = f"127.{1 + (pid >> 16)}.{pid >> 8 & 255}.{pid & 255}"
        self.directory = directory
        self.processes = {}
        self.tls = None
        (directory / "secret").write_text("a secret for tests only")
        config = 'secret_file = "secret"\noperator_token_file = "secret"\n'
        if uses_tls:
            config += self._create_certificate()
        config += """
            [[region]]
            name = "region-0"
            [[controller]]
            name = "controller-0"
            data_directory = "controller-0"
            http_port = 23230
            control_port = 23231"""
        for index in MEMBERS:
            config += f"""
                [[store]]
                name = "store-{index}"
                data_directory = "store-{index}"
                host = "{self.host}"
                bind_address = "{self.host}"
                http_port = {HTTP_PORT + index}
                client_port = {CLIENT_PORT + index}
                peer_port = {PEER_PORT + index}"""
        (directory / "cluster.toml").write_text(config)

    def _create_certificate(self):
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=test",
             "-addext", f"subjectAltName=IP:{self.host}", "-out", "ca.pem", "-keyout", "key.pem"],
            cwd=self.directory, check=True, capture_output=True)
        self.tls = ssl.create_default_context(cafile=self.directory / "ca.pem")
        self.tls.load_cert_chain(self.directory / "ca.pem", self.directory / "key.pem")
        return ('[tls]\nca_file = "ca.pem"\ncertificate_file = "ca.pem"\nkey_file = "key.pem"\n'
                "check_store_roles = false\n")

    def __enter__(self):
        self.start_members(*MEMBERS)
        return self

    def __exit__(self, *exception):
        self.kill_members(*self.processes)

    def start_members(self, *indices, options=(), restore_signals=True):
        for index in indices:
            self.processes[index] = subprocess.Popen(
                [EXECUTABLE, "store", "--config", self.directory / "cluster.toml",
                 "--name", f"store-{index}", *options],
                start_new_session=True, restore_signals=restore_signals)

    def signal_member(self, index, signal_number):
        os.killpg(self.processes[index].pid, signal_number)

    def kill_members(self, *indices):
        """Kills only the supervisors; each etcd must die with its supervisor."""
        for index in indices:
            self.processes[index].kill()
        for index in indices:
            self.processes.pop(index).wait()

    def save_disk(self, index):
        self.signal_member(index, signal.SIGSTOP)
        subprocess.run(["cp", "-a", f"store-{index}", "saved"], cwd=self.directory, check=True)
        self.signal_member(index, signal.SIGCONT)

    def replace_disk(self, index, disk):
        path = self.directory / f"store-{index}"
        if disk == "damaged":
            (path / "etcd/member/snap/db").write_bytes(b"x" * 65536)
        if disk in ("old", "empty"):
            shutil.rmtree(path)
        if disk == "old":
            (self.directory / "saved").rename(path)

    def send_request(self, port, path, body=None):
        """Returns the response body, or None after any failure."""
        url = f"{'https' if self.tls else 'http'}://{self.host}:{port}{path}"
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls))
        try:
            data = None if body is None else json.dumps(body).encode()
            with opener.open(url, data, timeout=2) as response:
                return response.read()
        except OSError:
            return None

    def call_etcd(self, index, method, **body):
        return json.loads(self.send_request(CLIENT_PORT + index, f"/v3/{method}", body) or "{}")

    def put_key(self, index, key):
        wait_until(lambda: self.call_etcd(index, "kv/put", key=encode_bytes(key)))

    def has_key(self, index, key):
        return "kvs" in wait_until(lambda: self.call_etcd(index, "kv/range", key=encode_bytes(key)))

    def get_state(self, index):
        return json.loads(self.send_request(HTTP_PORT + index, "/v1/store/state") or "{}")

    def wait_until_healthy(self):
        wait_until(lambda: all(self.send_request(HTTP_PORT + index, "/healthz") is not None
                               for index in self.processes))

    def list_members_leader_first(self):
        leaders = wait_until(
            lambda: [index for index in MEMBERS if self.get_state(index).get("is_leader")])
        return sorted(MEMBERS, key=lambda index: index != leaders[0])
