"""A stock player continues its stream from an address of another region, or of none."""

import http.client
from urllib.parse import urlsplit

from api_support import CATALOG
from harness import Response, wait_until

PATH = "/v1/titles/title-0/stream.ts?reconnects=1"
SUBNETS = {"region-0": "127.1.0.0/16", "region-1": "127.2.0.0/16"}


def configure_subnets(cluster):
    config_file = cluster.directory / "cluster.toml"
    text = config_file.read_text()
    for region, subnet in SUBNETS.items():
        text = text.replace(f'name = "{region}"', f'name = "{region}"\nsubnets = ["{subnet}"]')
    config_file.write_text(text)
    for node in cluster.read_manifest()["nodes"]:
        if node["role"] == "controller":
            cluster.run_command("fault", "kill", node["name"])
            cluster.run_command("fault", "restart", node["name"])


def request_stream(cluster, source_ip, headers):
    """Returns the first reply to a GET of PATH from `source_ip` whose status is not 503."""
    def send_attempt():
        connection = http.client.HTTPConnection(
            urlsplit(cluster.url).netloc, timeout=90, source_address=(source_ip, 0))
        try:
            connection.request("GET", PATH, headers=headers)
            reply = connection.getresponse()
            return reply.status != 503 and Response(reply.status, reply.headers, reply.read())
        except ConnectionError:  # The controller is still starting.
            return None
        finally:
            connection.close()
    return wait_until(send_attempt, timeout=120)


def test_cookie_continues_the_stream_from_any_address(start_cluster):
    cluster = start_cluster(
        {"catalog": CATALOG, "topology": {"relay_count": 4, "region_count": 2, "shard_count": 2}},
        ["--loopback"])
    configure_subnets(cluster)
    for source_ip in ("127.1.0.1", "127.3.0.1"):
        first = request_stream(cluster, "127.2.0.1", {})
        assert first.status == 302, first.body
        headers = {"Cookie": first.headers["Set-Cookie"].split(";")[0], "Range": "bytes=1880-"}
        reply = request_stream(cluster, source_ip, headers)
        assert reply.status == 302, reply.body
        assert reply.headers["Set-Cookie"] == first.headers["Set-Cookie"]
    assert request_stream(cluster, "127.3.0.1", {}).status == 400
