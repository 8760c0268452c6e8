"""The data that each release stored opens unchanged. release_state.py records it."""

import json
import tarfile
import time
from pathlib import Path
from urllib.parse import quote

import pytest

from api_support import get_reason, get_status, list_events, request_play, write_trace
from harness import wait_until
from hls_support import decode_track, get_dash_url
from media_support import run_ingest
from release_state import SCENARIO, SNAPSHOT_INTERVAL, read_state, write_secret

ARCHIVE_FILES = sorted(Path(__file__).with_name("releases").iterdir())


def omit_new_fields(value, recorded):
    """A later release may add fields to a reply."""
    if isinstance(recorded, dict):
        return {key: omit_new_fields(value[key], recorded[key]) for key in recorded}
    if isinstance(recorded, list):
        return [omit_new_fields(*pair) for pair in zip(value, recorded, strict=True)]
    return value


def start_recorded_cluster(archive_file, start_cluster, tmp_path, delay_s=0):
    """Returns the cluster, which starts `delay_s` after the recording, and its recorded state."""
    directory = tmp_path / "cluster"
    with tarfile.open(archive_file) as archive:
        archive.extractall(directory)
    write_secret(directory)
    record = json.loads((directory / "record.json").read_text())
    # At the present time, the events would be past the audit retention.
    for index in range(2):
        clock_offset_s = record["unix_time_s"] + delay_s - time.time()
        (directory / f"data/controller-{index}.clock").write_text(f"{clock_offset_s:+f}\n")

    return start_cluster(SCENARIO, ["--adjustable-clocks"]), record["state"]


@pytest.mark.parametrize("archive_file", ARCHIVE_FILES, ids=lambda path: path.name)
def test_opens_the_disks_of_a_release(archive_file, start_cluster, tmp_path, network_namespaces):
    cluster, expected = start_recorded_cluster(archive_file, start_cluster, tmp_path)
    assert omit_new_fields(read_state(cluster, expected["streams"]), expected) == expected
    for path in expected["streams"]:
        assert cluster.send_request("PATCH", path, {"paused": False}).json()["state"] == "admitted"
    assert len(list_events(cluster, "--type", "refusal")) == SNAPSHOT_INTERVAL

    for track in ("v:0", "a:0"):
        frames = decode_track(get_dash_url(cluster, "clip", "dash-" + track[0]), track)
        assert frames and frames == decode_track(f"{cluster.url}/v1/titles/clip/stream.ts", track)

    cluster.run_command("ingest", "--remove", "clip")
    wait_until(lambda: cluster.send_request("GET", "/v1/titles/clip").status == 404)
    cluster.run_command("restore", cluster.directory / "titles.backup")
    wait_until(lambda: cluster.send_request("GET", "/v1/titles/clip").status == 200)


def test_compacts_the_audit_archive_of_a_release(start_cluster, tmp_path, network_namespaces):
    """A segment is sealed once it spans an hour."""
    cluster, expected = start_recorded_cluster(ARCHIVE_FILES[-1], start_cluster, tmp_path, 7200)
    for index in range(2):
        plain_file = cluster.directory / f"data/controller-{index}/audit/{1:020}.log"
        wait_until(lambda path=plain_file: not path.exists())
        assert plain_file.with_suffix(".compact").exists()
    events = list_events(cluster, "--viewer", "recorded")
    assert omit_new_fields(events, expected["events"]) == expected["events"]
    assert len(list_events(cluster, "--type", "refusal")) == SNAPSHOT_INTERVAL


def test_every_normalization_form_of_an_id_names_one_title(
        start_cluster, tmp_path, network_namespaces):
    """Release 0.3.0 stored "Café" in the form NFD, and "Noël" in both. "Été" is a new title."""
    cluster, _ = start_recorded_cluster(
        ARCHIVE_FILES[0].with_name("0.3.0.tar.xz"), start_cluster, tmp_path)

    def list_ids(query=""):
        titles = cluster.send_request("GET", f"/v1/titles?q={quote(query)}").json()["titles"]
        return {title["id"] for title in titles if not title["id"].isascii()}

    def list_targets(kind):
        return [entry["target"] for entry in get_status(cluster)["settings"]
                if entry["kind"] == kind]

    # The origins have other ports than in the recording, and register them after their start.
    trace_file = write_trace(tmp_path / "E\u0301te\u0301.csv", 25)
    wait_until(lambda: run_ingest(cluster, trace_file, check=False).returncode == 0)
    run_ingest(cluster, write_trace(tmp_path / "Caf\u00e9.csv", 50))
    all_ids = {"Cafe\u0301", "No\u00ebl", "Noe\u0308l", "\u00c9t\u00e9"}
    wait_until(lambda: list_ids() == all_ids)

    for stored_id, other_id in [("Cafe\u0301", "Caf\u00e9"), ("\u00c9t\u00e9", "E\u0301te\u0301")]:
        assert list_ids(other_id) == {stored_id}
        path = f"/v1/titles/{quote(other_id)}"
        assert cluster.send_request("GET", path).json()["id"] == stored_id
        assert cluster.send_request("GET", f"{path}/stream.ts").status == 302
        assert request_play(cluster, title=other_id).status == 201
        cluster.run_command("pin", other_id)
        assert list_targets("pin") == [stored_id]
        cluster.run_command("pin", other_id, "--undo")
        assert list_targets("pin") == []

    for title_id in ("Caf\u00e9", "No\u00ebl", "E\u0301te\u0301"):
        cluster.run_command("takedown", title_id)
    for title_id in all_ids | {"Caf\u00e9", "E\u0301te\u0301"}:
        assert get_reason(request_play(cluster, title=title_id)) == (410, "title_taken_down")
    for title_id in ("Caf\u00e9", "Noe\u0308l", "E\u0301te\u0301"):
        cluster.run_command("takedown", title_id, "--undo")
    wait_until(lambda: list_ids() == all_ids)

    cluster.run_command("ingest", "--remove", "Caf\u00e9", "No\u00ebl", "E\u0301te\u0301")
    wait_until(lambda: list_ids() == set())
