"""nginx serves a controller below /vod/, and nothing else of it."""

import contextlib
import json
import random
import subprocess
import urllib.request

import pytest

from harness import EXECUTABLE, run_wavelength, send_request, wait_until
from media_support import FRAME_RATE, generate_clip

NGINX_CONFIGURATION = """
daemon off;
master_process off;
pid nginx.pid;
error_log stderr;
events {{}}
http {{
  access_log access.log;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .;
  scgi_temp_path .;
  server {{
    listen {host}:8080;
    location / {{ return 404; }}
    location /vod/ {{ proxy_pass {upstream}/; }}
  }}
}}
"""


class ProxiedCluster:
    def __init__(self, directory, stack):
        # A loopback address of its own gives the proxy a port of its own.
        host = "127." + ".".join(str(random.randrange(2, 255)) for _ in range(3))
        self.directory = directory
        self.url = f"http://{host}:8080/vod"
        self.options = ["--url", self.url + "/", "--token-file", directory / "operator_token"]
        lines = run_wavelength(
            "init", directory, "--store=127.0.0.1", "--controller=127.0.0.1,127.0.0.1",
            "--origin=127.0.0.1", "--relay=127.0.0.1,127.0.0.1").stdout.splitlines()
        path = directory / "cluster.toml"
        path.write_text(path.read_text().replace("127.0.0.1", host).replace(
            "[[controller]]", f'[[controller]]\npublic_url = "{self.url}/"'))
        upstream = lines[-1].split()[-1].replace("127.0.0.1", host)
        (directory / "nginx.conf").write_text(
            NGINX_CONFIGURATION.format(host=host, upstream=upstream))
        commands = [[EXECUTABLE, *line.split()[1:]] for line in lines if line.startswith("  wave")]
        for command in [*commands, ["nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"]]:
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)


@pytest.fixture(scope="module")
def proxied(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        cluster = ProxiedCluster(tmp_path_factory.mktemp("proxy"), stack)
        wait_until(lambda: run_wavelength(
            "status", *cluster.options, check=False).stdout.count("/egress ") == 3, 60)
        clip = generate_clip(cluster.directory / "clip.mp4", 4)
        run_wavelength("ingest", clip, "--work-directory", clip.parent / "ingest", *cluster.options)
        yield cluster


def test_commands_work_through_the_proxy(proxied, tmp_path):
    result = run_wavelength("play", "clip", *proxied.options, "--output", tmp_path / "clip.ts")
    assert "ended" in result.stderr
    run_wavelength("backup", tmp_path / "backup", *proxied.options)
    events = run_wavelength("events", "--json", "--type", "stream", *proxied.options).stdout
    assert json.loads(events.splitlines()[0])["title"] == "clip"


def test_urls_in_replies_lead_through_the_proxy(proxied):
    reply = send_request("POST", proxied.url + "/v1/streams",
                         {"title": "clip", "buffer_bytes": 4 << 20})
    assert reply.headers["Location"] == "/vod/v1/streams/" + reply.json()["id"]
    assert reply.json()["media_url"].startswith(proxied.url + "/v1/streams/")
    with urllib.request.urlopen(reply.json()["media_url"], timeout=30) as response:
        assert response.read(1) == b"G"


def test_stock_player_continues_with_its_cookie(proxied):
    opener = urllib.request.build_opener(urllib.request.HTTPCookieProcessor())
    url = proxied.url + "/v1/titles/clip/stream.ts"
    with opener.open(url, timeout=30) as response:
        prefix = response.read(20000)
    with opener.open(urllib.request.Request(url, headers={"Range": "bytes=10000-"})) as response:
        assert response.read(10000) == prefix[10000:]
    frames = subprocess.check_output(
        ["ffmpeg", "-v", "error", "-i", url, "-map", "0:v", "-fps_mode", "passthrough",
         "-f", "framecrc", "-"], text=True, timeout=60, env={"no_proxy": "*"})
    assert frames.count("\n0,") == 4 * FRAME_RATE


def test_pages_work_through_the_proxy(proxied, browser):
    browser.play_title(proxied, "clip", "page")
    browser.wait_for_video_time(1)
    token = (proxied.directory / "operator_token").read_text().strip()
    browser.get(f"{proxied.url}/console#token={token}")
    browser.wait_for_text("body", "relay-1")
    requests = (proxied.directory / "access.log").read_text().splitlines()
    assert [line for line in requests if " /vod/" not in line] == []
