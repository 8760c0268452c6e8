"""A local cluster with a real title, whose links carry generated viewers."""

import json
import signal
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

from players.browser_player import wait_until

SCENARIO_FILE = Path(__file__).with_name("scenario.toml")
LOAD_RAMP_S = 35
RELAY_EGRESS_MBPS = 40
TITLE_ID = "clip"
TITLE_DURATION_S = 400


class LoadedCluster:
    """A context manager. A later one in the same directory reuses the title."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> "LoadedCluster":
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: Any) -> None:
        for process in reversed(self.processes):
            process.send_signal(signal.SIGTERM)
            process.wait()

    def start_process(self, *arguments: str | Path) -> None:
        self.processes.append(
            subprocess.Popen([self.executable, *arguments], stdout=subprocess.DEVNULL))

    def start_cluster(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        manifest_file = self.directory / "cluster.json"
        manifest_file.unlink(missing_ok=True)
        self.start_process("up", "--scenario", SCENARIO_FILE, "--state-directory", self.directory)
        if not wait_until(manifest_file.exists, 300):
            raise RuntimeError(f"the cluster did not start; see {self.directory}/logs")
        nodes = json.loads(manifest_file.read_text())["nodes"]
        self.relay_urls = {node["name"]: node["url"] for node in nodes if node["role"] == "relay"}
        self.controller_url = next(node["url"] for node in nodes if node["role"] == "controller")
        self.ingest_title()
        self.start_process("load", SCENARIO_FILE, "--cluster", self.directory,
                           "--output", self.directory / "viewers.csv")
        time.sleep(LOAD_RAMP_S)

    def ingest_title(self) -> None:
        """Small pictures keep the decoder cheap. The noise varies, and with it the rate."""
        clip_file = self.directory / f"{TITLE_ID}.mp4"
        if not clip_file.exists():
            subprocess.run(
                ["ffmpeg", "-v", "error", "-f", "lavfi", "-i",
                 "testsrc2=s=320x180:r=25,noise=alls=20:allf=t:enable='lt(mod(t,31),22)'",
                 "-f", "lavfi", "-i", "sine=r=48000", "-t", str(TITLE_DURATION_S),
                 "-preset", "ultrafast", clip_file], check=True)
        self.run_command("ingest", clip_file, "--preset", "ultrafast",
                         "--work-directory", self.directory / "ingest")

    def run_command(self, *arguments: str | Path) -> None:
        subprocess.run([self.executable, *arguments, "--cluster", self.directory], check=True,
                       stdout=subprocess.DEVNULL)

    def list_events(self, viewer: str, event_type: str = "stream") -> list[dict[str, Any]]:
        token = (self.directory / "operator_token").read_text().strip()
        request = urllib.request.Request(
            f"{self.controller_url}/v1/events?order=oldest&type={event_type}&viewer={viewer}",
            headers={"Authorization": f"Bearer {token}"})
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        with urllib.request.urlopen(request, context=context) as response:
            events: list[dict[str, Any]] = json.load(response)["events"]
        return events
