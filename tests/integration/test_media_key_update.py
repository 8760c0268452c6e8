"""TLS messages that a viewer sends after its media request."""

import subprocess
from urllib.parse import urlsplit

from api_support import CATALOG
from harness import wait_until

UPDATE_COUNT = 40  # Past the limit of updates without data.


def test_relay_answers_requested_key_updates(start_cluster, tmp_path):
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
            reply = b"<<< TLS 1.3, Handshake [length 0005], KeyUpdate"
            request = reply.replace(b"<<<", b">>>")
            for count in range(1, UPDATE_COUNT + 1):
                client.stdin.write(b"K\n")
                wait_until(lambda: output.read_bytes().count(request) == count)
                if count % 10 == 0:  # Requests between two writes share one reply.
                    wait_until(lambda: reply in output.read_bytes().rpartition(request)[2]
                               or len(output.read_bytes().rpartition(request)[2]) > 300_000)
            wait_until(lambda: len(output.read_bytes().rpartition(request)[2]) > 100_000)
            assert output.read_bytes().count(reply) > 1
        finally:
            client.kill()
