"""TLS messages that a viewer sends after its media request."""

import subprocess
from urllib.parse import urlsplit

from api_support import CATALOG
from harness import wait_until


def test_relay_answers_a_requested_key_update(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": CATALOG, "network": {"tls": True}}, ["--loopback"])
    location = urlsplit(subprocess.run(
        ["curl", "--silent", "--insecure", "--write-out", "%{redirect_url}", "--output",
         tmp_path / "redirect", cluster.url + "/v1/titles/title-0/stream.ts"],
        check=True, capture_output=True, text=True).stdout)
    output = tmp_path / "output"
    command = ["openssl", "s_client", "-connect", location.netloc, "-msg"]
    with output.open("wb") as file, subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=file, bufsize=0) as client:
        try:
            client.stdin.write(f"GET {location.path} HTTP/1.1\r\nHost: relay\r\n\r\n".encode())
            wait_until(lambda: b"HTTP/1.1 200" in output.read_bytes())
            client.stdin.write(b"K\n")
            reply = b"<<< TLS 1.3, Handshake [length 0005], KeyUpdate"
            wait_until(lambda: len(output.read_bytes().partition(reply)[2]) > 100_000)
        finally:
            client.kill()
