"""A cluster with TLS, a public certificate, viewer tokens, a stream limit and a subnet table."""

import contextlib
import hmac
import json
import random
import subprocess
import time

import pytest

from harness import EXECUTABLE, run_wavelength, wait_until
from media_support import FRAME_RATE, generate_clip

VIEWER_KEY = b"the key of the login service"
PUBLIC_NAME = "video.test"


def sign_viewer_token(viewer, lifetime_s=3600, key=VIEWER_KEY):
    claims = f"{viewer}.{int(time.time()) + lifetime_s}"
    return f"{claims}.{hmac.new(key, f'viewer:{claims}'.encode(), 'sha256').hexdigest()[:32]}"


class SecureCluster:
    def __init__(self, directory, stack):
        # A loopback address of its own gives the cluster ports of its own.
        self.host = "127." + ".".join(str(random.randrange(2, 255)) for _ in range(3))
        self.directory = directory / "hosts" / self.host
        self.ca_file = directory / "ca.pem"
        lines = run_wavelength(
            "init", directory, "--data-directory", directory / "data", "--store", self.host,
            "--controller", f"{self.host},{self.host}", "--origin", self.host,
            "--relay", f"{self.host}=north,{self.host}=south").stdout.splitlines()
        self.url = lines[-1].split()[-1]
        self.port = int(self.url.rsplit(":", 1)[1])
        self.options = ["--url", self.url, "--ca-file", self.ca_file,
                        "--token-file", directory / "operator_token"]
        self.edit_configuration()
        for line in lines:
            if line.startswith("  wavelength"):
                node = stack.enter_context(subprocess.Popen([EXECUTABLE, *line.split()[1:]]))
                stack.callback(node.terminate)

    def edit_configuration(self):
        (self.directory / "viewer_key").write_bytes(VIEWER_KEY + b"\n")
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=public",
             "-addext", f"subjectAltName=DNS:{PUBLIC_NAME}", "-out", "public.pem",
             "-keyout", "public.key"], cwd=self.directory, check=True, capture_output=True)
        path = self.directory / "cluster.toml"
        text = 'viewer_token_key_file = "viewer_key"\n' + path.read_text()
        text = text.replace("max_streams_per_viewer = 16", "max_streams_per_viewer = 2")
        text = text.replace('name = "south"', 'name = "south"\nsubnets = ["127.0.0.0/8"]')
        path.write_text(text.replace(
            "[tls]", '[tls]\npublic_certificate_file = "public.pem"\npublic_key_file = "public.key"'
        ))

    def request_play(self, token, controller_index=0):
        """Returns the JSON of the reply. Each controller has two consecutive ports."""
        return json.loads(subprocess.check_output(
            ["curl", "-sS", "--noproxy", "*", "--cacert", self.ca_file, "--oauth2-bearer", token,
             "--data", json.dumps({"title": "clip", "buffer_bytes": 4 << 20}),
             f"https://{self.host}:{self.port + 2 * controller_index}/v1/streams"]))


@pytest.fixture(scope="module")
def secure_cluster(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        cluster = SecureCluster(tmp_path_factory.mktemp("secure"), stack)
        clip = generate_clip(cluster.directory / "clip.mp4", 3)
        wait_until(lambda: run_wavelength(
            "status", *cluster.options, check=False).stdout.count("/egress ") == 3, 120)
        run_wavelength("ingest", clip, "--work-directory", clip.parent / "ingest", *cluster.options)
        yield cluster


def test_play_needs_a_valid_viewer_token(secure_cluster):
    for token in ("none", sign_viewer_token("a", key=b"other"), sign_viewer_token("a", -1)):
        assert secure_cluster.request_play(token)["reason"] == "unauthorized"


def test_viewer_is_limited_on_every_controller_and_placed_by_subnet(secure_cluster):
    token = sign_viewer_token("limited")
    assert [secure_cluster.request_play(token, i)["relay"] for i in range(2)] == ["relay-1"] * 2
    assert secure_cluster.request_play(token)["reason"] == "quota_exceeded"
    assert secure_cluster.request_play(sign_viewer_token("other"))["state"] == "admitted"


def test_ffmpeg_plays_every_frame_over_tls(secure_cluster):
    url = f"{secure_cluster.url}/v1/titles/clip/stream.ts?token={sign_viewer_token('ffmpeg')}"
    frames = subprocess.check_output(
        ["ffmpeg", "-v", "error", "-i", url, "-map", "0:v", "-fps_mode", "passthrough",
         "-f", "framecrc", "-"], text=True, timeout=60, env={"no_proxy": "*"})
    assert frames.count("\n0,") == 3 * FRAME_RATE


def test_chromium_plays_over_tls(secure_cluster, browser):
    browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    browser.get(f"{secure_cluster.url}/#title=clip&viewer_token={sign_viewer_token('chromium')}")
    browser.find_match("#play").click()
    browser.wait_for_video_time(2.5)


def test_play_command_over_tls(secure_cluster, tmp_path):
    command = ["play", "clip", *secure_cluster.options, "--output", tmp_path / "clip.ts"]
    assert "token" in run_wavelength(*command, check=False).stderr
    (tmp_path / "token").write_text(sign_viewer_token("set-top"))
    assert "ended" in run_wavelength(*command, "--viewer-token-file", tmp_path / "token").stderr


def test_public_name_gets_the_public_certificate(secure_cluster):
    address = f"{PUBLIC_NAME}:{secure_cluster.port}"
    assert subprocess.check_output(
        ["curl", "-sS", "--noproxy", "*", "--cacert", secure_cluster.directory / "public.pem",
         "--resolve", f"{address}:{secure_cluster.host}", f"https://{address}/healthz"]) == b"ok\n"
