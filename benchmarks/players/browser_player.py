"""Runs one player library in Chromium."""

import functools
import http.server
import os
import shutil
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

REPOSITORY = Path(__file__).resolve().parents[2]
LIBRARY_DIRECTORY = REPOSITORY / "web/node_modules"
LIBRARY_FILES = {"hls.js": "hls.js/dist/hls.min.js",
                 "shaka": "shaka-player/dist/shaka-player.compiled.js",
                 "dash.js": "dashjs/dist/modern/umd/dash.all.min.js",
                 "native": None}

Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value | None], timeout_s: float) -> Value | None:
    """Returns the first true result of get_value(), or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return value


class PageHandler(http.server.BaseHTTPRequestHandler):
    def __init__(self, page: bytes, *arguments: Any) -> None:
        self.page = page
        super().__init__(*arguments)

    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "text/html; charset=utf-8")
        self.end_headers()
        self.wfile.write(self.page)

    def log_message(self, *arguments: Any) -> None:
        pass


class BrowserPlayer:
    """A context manager. page.js describes the record of a play."""

    def __init__(self, name: str, sends_cmcd: bool) -> None:
        self.name = name
        self.sends_cmcd = sends_cmcd
        file_name = LIBRARY_FILES[name]
        self.library = (LIBRARY_DIRECTORY / file_name).read_text() if file_name else ""
        page = (f"<video muted autoplay crossorigin></video>"
                f"<script>{Path(__file__).with_name('page.js').read_text()}</script>")
        self.server = http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(PageHandler, page.encode()))
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        options = webdriver.ChromeOptions()
        # The local cluster has its own certificate authority.
        for argument in ("headless", "disable-gpu", "disable-background-networking",
                         "disable-dev-shm-usage", "ignore-certificate-errors",
                         *(["no-sandbox"] if os.geteuid() == 0 else [])):
            options.add_argument(argument)  # type: ignore[no-untyped-call]
        self.browser = webdriver.Chrome(
            options=options, service=Service(str(shutil.which("chromedriver"))))

    def __enter__(self) -> "BrowserPlayer":
        return self

    def __exit__(self, *exception: Any) -> None:
        self.browser.quit()
        self.server.shutdown()

    def run_script(self, script: str, *arguments: Any) -> Any:
        return self.browser.execute_script(script, *arguments)  # type: ignore[no-untyped-call]

    def play_manifest(self, url: str) -> None:
        """Ends the former play, and starts one without an open connection."""
        self.browser.get(f"http://127.0.0.1:{self.server.server_port}/")
        self.run_script("window.eval(arguments[0])", self.library)
        self.browser.execute_cdp_cmd("Network.enable", {})
        self.browser.execute_cdp_cmd("Network.clearBrowserCache", {})
        self.run_script("playManifest(...arguments)", self.name, url, self.sends_cmcd)

    def read_record(self) -> dict[str, Any]:
        record: dict[str, Any] = self.run_script("return record")
        return record

    def measure_wait(self, timeout_s: float = 30) -> float | None:
        """Returns how long the last startup or seek took, once it has ended."""
        def find_duration() -> float | None:
            wait = [wait for wait in self.read_record()["waits"] if wait["kind"] != "stall"][-1]
            return float(wait["end_time"] - wait["start_time"]) if wait["end_time"] else None

        return wait_until(find_duration, timeout_s)

    def list_stall_durations(self) -> list[float]:
        return [(wait["end_time"] or time.time()) - wait["start_time"]
                for wait in self.read_record()["waits"] if wait["kind"] == "stall"]
