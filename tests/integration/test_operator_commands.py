"""status, events, drain, cap, close and pin."""

import re
import subprocess

import yaml

from api_support import CATALOG, PLAY, admit_stream, get_reason, get_status, list_events
from harness import EXECUTABLE, REPOSITORY, wait_until
from monitoring_support import scrape_metrics


def test_settings_are_recorded_and_reversible(cluster):
    settings = [("close", "region-0"), ("pin", "title-3"), ("cap", "relay-0/egress", "5Mb/s")]
    for setting in settings:
        cluster.run_command(*setting)
    assert get_reason(cluster.send_request("POST", "/v1/streams", PLAY)) == (503, "region_closed")
    assert "Setting: cap relay-0/egress at 5 Mb/s" in cluster.run_command("status").stdout
    assert [refusal["reason"] for refusal in get_status(cluster)["refusals"]] == ["region_closed"]
    for setting in settings:
        cluster.run_command(*setting[:2], "--undo")
    assert get_status(cluster)["settings"] == []
    admit_stream(cluster)
    assert [(event["kind"], event["target"], event["enabled"])
            for event in list_events(cluster, "--type", "operator")][-6:] == [
                (*setting[:2], enabled) for enabled in (True, False) for setting in settings]

    result = cluster.run_command("drain", "relay-99", check=False)
    assert result.returncode == 1 and "relay-99" in result.stderr


def test_drain_returns_when_the_node_is_empty(cluster):
    command = [EXECUTABLE, "play", "title-5", "--cluster", cluster.directory]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as player:
        try:
            play, *_ = wait_until(lambda: [
                event for event in list_events(cluster) if event.get("title") == "title-5"])
            relay = play["reservation"]["relay"]
            cluster.run_command("drain", relay)
            history = cluster.run_command("events", "--stream", play["stream"]).stdout
            cluster.run_command("drain", relay, "--undo")
            assert re.search(f"cause=drain .* relay={relay}->", history), history
            assert player.poll() is None
        finally:
            player.terminate()


def test_events_escape_a_viewers_text(cluster):
    viewer = "a b\n\x1b[2J&é"
    admit_stream(cluster, viewer=viewer)
    assert list_events(cluster, "--viewer", viewer)[0]["viewer"] == viewer
    assert 'viewer="a b\\n\\u001b[2J&é"' in cluster.run_command("events", "--viewer", viewer).stdout
    assert list_events(cluster, "--viewer", viewer, "--until", "2001-01-01T00:00:00+01:00") == []
    assert "yesterday" in cluster.run_command("events", "--since", "yesterday", check=False).stderr


def test_status_names_a_failing_resource_and_its_viewers(start_cluster):
    cluster = start_cluster({"catalog": CATALOG, "topology": {"relay_count": 1}})
    assert get_status(cluster)["problems"] == []
    admit_stream(cluster, viewer="affected")
    cluster.run_command("fault", "kill", "relay-0")
    wait_until(lambda: re.search(r"FAILING relay-0/egress: node \w+; affects 1 viewer: affected",
                                 cluster.run_command("status").stdout))


def test_alert_rules_use_exported_metrics_and_are_in_the_runbook(start_cluster):
    cluster = start_cluster()
    cluster.send_request("POST", "/v1/streams", PLAY)
    cluster.run_command("fault", "kill", "relay-0")
    groups = yaml.safe_load((REPOSITORY / "docs/alert-rules.yml").read_text())["groups"]
    rules = [rule for group in groups for rule in group["rules"]]
    names = set(re.findall(r"wavelength_\w+", str(rules)))
    # Only a cluster with TLS has certificates.
    names.remove("wavelength_certificate_expiry_timestamp_seconds")
    wait_until(lambda: names <= {series.split("{")[0] for series in scrape_metrics(cluster)})
    runbook = (REPOSITORY / "docs/runbook.md").read_text()
    assert all(f"`{rule['alert']}`" in runbook for rule in rules)
