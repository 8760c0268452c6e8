"""What each host's files permit, and their rotation and revocation in a running cluster."""

import contextlib
import http.client
import re
import shutil
import signal
import ssl
import subprocess
import time

import pytest

from api_support import write_trace
from harness import EXECUTABLE, run_wavelength, wait_until
from media_support import generate_clip
from site_support import Site, sign_node_token, sign_viewer_token


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        instance = Site(tmp_path_factory.mktemp("credentials"), stack)
        instance.start_nodes()
        clip = generate_clip(instance.root / "clip.mp4", 2)
        (instance.root / "clip.eng.srt").write_text("1\n00:00:00,000 --> 00:00:01,000\nHello\n")
        instance.run_command("ingest", clip, write_trace(instance.root / "long.csv", 15000),
                             "--work-directory", instance.root / "ingest")
        yield instance


def read_metric(site, node, series):
    text = site.send_request("GET", "/metrics", node=node).body.decode()
    return float(re.search(rf"^wavelength_{re.escape(series)} (.+)$", text, re.M)[1])


def fetch_certificate(site, node, port_key="http_port"):
    return ssl.get_server_certificate((site.nodes[node]["host"], site.nodes[node][port_key]))


def can_play(site, title):
    reply = site.request_play(title, f"viewer-{time.monotonic_ns()}")
    if reply.status != 201:
        return False
    with site.open_url(reply.json()["media_url"]) as response:
        with contextlib.suppress(http.client.IncompleteRead):
            return len(response.read(10000)) == 10000
    return False


def test_subtitles_need_a_viewer_token(site):
    path = "/v1/titles/clip/subtitles/eng.vtt"
    token = sign_viewer_token(site.read_secret("viewer_key"), "reader")
    assert site.send_request("GET", path).status == 401
    assert site.send_request("GET", path, token=token + "0").status == 401
    assert b"Hello" in site.send_request("GET", path, token=token).body
    assert b"Hello" in site.send_request("GET", f"{path}?token={token}").body


def test_token_refusals_are_events_and_a_flood_is_summed(site):
    expired = sign_viewer_token(site.read_secret("viewer_key"), "late", lifetime_s=0)
    play = {"title": "long", "buffer_bytes": 4 << 20}
    for node in ("controller-0", "controller-1"):
        assert site.send_request("POST", "/v1/streams", play, expired, node).status == 401
    wait_until(lambda: len(site.list_events("--viewer", "late")) == 2)
    event = site.list_events("--viewer", "late")[0]
    assert (event["type"], event["token"], event["reason"]) == (
        "token_refusal", "viewer", "expired")

    def list_counts():
        return [event["count"] for event in site.list_events("--type", "token_refusal")
                if event["token"] == "operator"]
    for index in range(300):
        assert site.send_request("GET", "/v1/catalog/backup", token=f"guess-{index}").status == 401
    wait_until(lambda: sum(list_counts()) == 300)
    assert len(list_counts()) < 20


def test_each_host_has_only_the_credentials_of_its_role(site):
    secrets = {"operator_token": site.read_secret("operator_token"),
               "viewer_key": site.read_secret("viewer_key"),
               "root key": site.read_secret("cluster_secret").split()[2]}
    for name, node in site.nodes.items():
        directory = site.get_machine_directory(name)
        contents = "".join(path.read_text() for path in directory.iterdir())
        held = [secret for secret, value in secrets.items() if value in contents]
        assert held == (list(secrets) if node["role"] == "controller" else []), name
        assert site.can_use_store(directory) == (node["role"] in ("store", "controller")), name
        assert site.can_use_store(directory, "peer_port") == (node["role"] == "store"), name
    for key in (site.get_machine_directory("relay-0") / "cluster_secret").read_text().split():
        for node, path in (("controller-0", "/v1/catalog/backup"),
                           ("origin-0", f"/v1/replicas/{'0' * 16}/title.catalog")):
            assert site.send_request("GET", path, token=key, node=node).status == 401


def test_relay_cannot_start_under_the_name_of_another(site):
    config = site.get_machine_directory("relay-0") / "cluster.toml"
    result = run_wavelength("relay", "--config", config, "--name", "relay-1", check=False)
    assert "lacks the key /node/relay/0/relay-1" in result.stderr


def test_every_credential_is_replaced_while_a_stream_plays(site):
    old_token, old_key = site.read_secret("operator_token"), site.read_secret("viewer_key")
    old_relay_files = shutil.copytree(site.get_machine_directory("relay-0"), site.root / "old")
    old_certificates = {name: fetch_certificate(site, name) for name in site.nodes}
    (site.root / "token").write_text(sign_viewer_token(old_key, "steady"))
    with subprocess.Popen(
            [EXECUTABLE, "play", "long", *site.options, "--viewer-token-file", site.root / "token",
             "--output", "/dev/null"], stderr=subprocess.PIPE, text=True) as player:
        try:
            wait_until(lambda: site.list_events("--viewer", "steady"))
            for _ in range(3):
                for secret in ("cluster-secret", "operator-token", "viewer-token-key"):
                    site.rotate_secret(secret)
                stream = site.request_play("long", "newcomer").json()
                with site.open_url(stream["media_url"]) as response:
                    assert len(response.read(10000)) == 10000
            for certificate in site.directory.glob("hosts/*/node.pem"):
                certificate.unlink()
            run_wavelength("init", site.directory)
            site.install_and_reload()

            # The stream's ID, which the old secret signed, still moves it to another relay.
            relay = site.list_events("--viewer", "steady")[-1]["reservation"]["relay"]
            site.run_command("drain", relay)
            site.stop_node(relay)
            site.start_node(relay)
            site.run_command("drain", relay, "--undo")
            site.wait_until_up([relay])
            assert player.poll() is None
        finally:
            player.send_signal(signal.SIGINT)
        assert "stalls: 0" in player.communicate(timeout=30)[1]
    events = site.list_events("--viewer", "steady", "--type", "stream")
    assert len({event["stream"] for event in events}) == 1 and events[-1]["cause"] == "stop"

    assert site.send_request("GET", "/v1/resources", token=old_token).status == 401
    assert site.request_play("long", key=old_key).status == 401
    assert all(fetch_certificate(site, name) != old for name, old in old_certificates.items())
    assert fetch_certificate(site, "store-0", "client_port") == fetch_certificate(site, "store-0")
    site.run_command("ingest", write_trace(site.root / "later.csv"), "--work-directory",
                     site.root / "ingest")

    # The relays that have not restarted need read tokens of the new secret to connect again.
    site.run_command("drain", relay)
    for origin in ("origin-0", "origin-1"):
        site.stop_node(origin)
        site.start_node(origin)
        site.wait_until_up([origin])
    wait_until(lambda: can_play(site, "later"))
    site.run_command("drain", relay, "--undo")

    site.stop_node("relay-0")
    shutil.copytree(old_relay_files, site.get_machine_directory("relay-0"), dirs_exist_ok=True)
    (site.get_machine_directory("relay-0") / "cluster_secret.previous").unlink()
    site.start_node("relay-0")
    wait_until(lambda: "different cluster secret" in site.read_log("relay-0"))
    site.install_files("relay-0")
    site.reload_node("relay-0")
    site.wait_until_up(["relay-0"])


@pytest.mark.parametrize("node, file, size", [
    ("store-0", "node.key", 30), ("store-0", "revoked.crl", 30), ("origin-0", "node.pem", 100),
    ("relay-1", "cluster_secret", 100), ("controller-0", "operator_token", 5)])
def test_bad_file_leaves_the_old_credentials(site, node, file, size):
    path = site.get_machine_directory(node) / file
    path.write_bytes(path.read_bytes()[:size])
    site.reload_node(node, "Keeping the old credentials")
    assert str(path) in site.read_log(node)
    assert read_metric(site, node, "credential_reload_failed") == 1
    assert site.can_use_store(site.get_machine_directory("controller-1"))
    site.run_command("status")
    site.install_files(node)
    site.reload_node(node)
    assert read_metric(site, node, "credential_reload_failed") == 0


def test_certificate_of_another_authority_is_not_loaded(site):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=other",
                    "-out", "node.pem", "-keyout", "node.key"], check=True, capture_output=True,
                   cwd=site.get_machine_directory("relay-1"))
    site.reload_node("relay-1", "self-signed certificate")
    assert site.send_request("GET", "/healthz", node="relay-1").status == 200
    site.install_files("relay-1")


def test_every_node_exports_the_expiry_of_its_certificate(site):
    for name in site.nodes:
        expiry = read_metric(site, name, 'certificate_expiry_timestamp_seconds{certificate="node"}')
        assert abs(expiry - time.time() - 3650 * 86400) < 86400


def test_revoked_relay_loses_its_streams_and_the_origins(site):
    stream = site.request_play("long", "revoked").json()
    relay = stream["relay"]
    with site.open_url(stream["media_url"]) as response:
        response.read(10000)
        site.run_command("revoke", relay)
        wait_until(lambda: read_metric(site, relay, "relay_origin_failures_total") > 0)
    wait_until(lambda: site.get_availability().get(relay, "down") == "down")
    assert site.request_play("long", "next").json()["relay"] != relay
    site.run_command("revoke", relay, "--undo")
    site.wait_until_up([relay])


def request_catalog(site, key_owner, origin):
    """Returns the controllers' response with the lowest status."""
    token = sign_node_token(site.get_machine_directory(key_owner), f"/node/origin/{key_owner}",
                            f"catalog:{origin}")
    return min((site.send_request("POST", f"/v1/origins/{origin}/catalog", None, token, node)
                for node in ("controller-0", "controller-1")), key=lambda reply: reply.status)


def fetch_catalog(site, origin):
    """A controller answers 503 while it serves a request of the running origin itself."""
    return wait_until(
        lambda: (reply := request_catalog(site, origin, origin)).status == 200 and reply.body)


def test_origin_cannot_act_for_another_or_change_its_files(site):
    assert request_catalog(site, "origin-1", "origin-0").status == 401
    wait_until(lambda: any(
        event["token"] == "origin" for event in site.list_events("--type", "token_refusal")))
    token = sign_node_token(site.get_machine_directory("origin-1"), "/origin/replica", "token:")
    for method, path, status in (("GET", "/v1/inventory", 401), ("POST", "/v1/inventory", 401),
                                 ("PUT", f"/v1/replicas/{'0' * 16}/0.ts?checksum={'0' * 16}", 401)):
        assert site.send_request(method, path, token=token, node="origin-0").status == status


def test_revoked_origin_cannot_read_from_another(site):
    read_tokens = re.findall(rb"origin-1\.[0-9a-f]{32}", fetch_catalog(site, "origin-1"))
    token = sign_node_token(site.get_machine_directory("origin-1"), "/origin/replica", "token:")
    file = next((site.root / "data/origin-0/titles").glob("*/rendition-0.ts"))

    def list_statuses():
        """One for each path and each token; a token is valid for one of the two origins."""
        return sorted(
            site.open_url(site.get_url("origin-0") + path, token=token,
                          headers={"Wavelength-Read-Token": read_token}).status
            for path in ("/v1/inventory", f"/v1/replicas/{file.parent.name}/{file.name}")
            for read_token in read_tokens)
    assert list_statuses() == [200, 200, 401, 401]
    site.run_command("revoke", "origin-1")
    wait_until(lambda: list_statuses() == [401] * 4)
    site.run_command("revoke", "origin-1", "--undo")
    site.wait_until_up(["origin-1"])


def test_revoked_origin_gets_no_record_and_no_upload(site):
    fetch_catalog(site, "origin-1")
    site.run_command("revoke", "origin-1")
    assert request_catalog(site, "origin-1", "origin-1").status == 401
    wait_until(lambda: site.get_availability().get("origin-1", "down") == "down")
    work_options = ["--work-directory", site.root / "ingest"]
    command = ["ingest", write_trace(site.root / "unseen.csv"), *work_options]
    stored_files = set(site.root.glob("data/origin-1/*/*"))
    assert "only 1 of 2 origins" in site.run_command(*command, check=False).stderr
    assert set(site.root.glob("data/origin-1/*/*")) == stored_files
    title_id = site.send_request("GET", "/v1/titles").json()["titles"][0]["id"]
    site.run_command("ingest", "--title", title_id, "--description", "unseen", *work_options)
    assert b"unseen" in (site.root / "data/origin-0/publications").read_bytes()
    assert b"unseen" not in (site.root / "data/origin-1/publications").read_bytes()
    site.run_command("revoke", "origin-1", "--undo")
    wait_until(lambda: site.run_command(*command, check=False).returncode == 0)
    assert len(site.send_request("GET", "/v1/titles/unseen").json()["origins"]) == 2


def test_removed_controller_loses_the_store(site):
    directory = site.get_machine_directory("controller-1")
    site.edit_configuration(
        lambda text: re.sub(r'\[\[controller]]\nname = "controller-1"[^\[]*', "", text))
    assert site.can_use_store(directory)
    site.install_files("store-0")
    site.reload_node("store-0")
    assert not site.can_use_store(directory)
    assert site.can_use_store(site.get_machine_directory("controller-0"))
