"""`ingest` succeeds only with a whole, playable title, and keeps a good version otherwise."""

import concurrent.futures
import fcntl
import json
import os
import shutil
import subprocess

import pytest

from api_support import write_trace
from harness import wait_until
from media_support import generate_clip, run_ingest, wait_for_origins

EMPTY_CATALOG = {"title_count": 0, "replica_count": 2}


def get_title(cluster, title_id="film"):
    return cluster.send_request("GET", f"/v1/titles/{title_id}").json()


def test_a_changed_work_directory_is_encoded_again(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": EMPTY_CATALOG}, ["--loopback"])
    clips = [generate_clip(tmp_path / f"{name}.mp4", 1) for name in ("deleted", "cut", "flipped")]
    cluster.run_command("fault", "kill", "origins")
    assert run_ingest(cluster, *clips, check=False).returncode == 1
    cluster.run_command("fault", "restart", "origins")
    wait_for_origins(cluster)
    paths = {clip.stem: cluster.directory / "ingest" / clip.stem / "files/rendition-0.ts"
             for clip in clips}
    contents = {name: path.read_bytes() for name, path in paths.items()}
    paths["deleted"].unlink()
    os.truncate(paths["cut"], 188)
    paths["flipped"].write_bytes(contents["flipped"][:-1] + bytes([contents["flipped"][-1] ^ 1]))
    inputs = {name: path.read_bytes() for name, path in paths.items() if path.exists()}

    run_ingest(cluster, *clips)
    for name in paths:
        version = get_title(cluster, name)["version"]
        replicas = list(cluster.directory.glob(f"data/origin-*/titles/{version}/rendition-0.ts"))
        assert len(replicas) == 2
        assert all(replica.read_bytes() != inputs.get(name) for replica in replicas)


def test_a_title_whose_origins_are_lost_is_not_unchanged(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": EMPTY_CATALOG, "topology": {"origin_count": 4}},
                            ["--loopback"])
    trace = write_trace(tmp_path / "film.csv", 25)
    run_ingest(cluster, trace)
    assert run_ingest(cluster, trace).stdout == "1 unchanged\n"
    lost_origins = get_title(cluster)["origins"]
    for name in lost_origins:
        cluster.run_command("fault", "kill", name)
        shutil.rmtree(cluster.directory / "data" / name)
    assert run_ingest(cluster, trace).stdout == "1 published\n"
    assert not set(get_title(cluster)["origins"]) & set(lost_origins)
    wait_until(lambda: cluster.run_command("play", "film", check=False).returncode == 0)


def test_a_missing_replica_gives_a_warning_beside_valid_json(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0}, "topology": {"origin_count": 3}},
                            ["--loopback"])
    cluster.run_command("fault", "kill", "origin-0")
    result = run_ingest(cluster, write_trace(tmp_path / "film.csv", 25), "--json")
    assert json.loads(result.stdout) == {"titles": [{"id": "film", "status": "published"}]}
    assert "film: warning: only 2 of 3 origins" in result.stderr


def test_a_transport_stream_replaces_a_longer_title_only_on_request(cluster, tmp_path):
    source = tmp_path / "recording.ts"
    subprocess.run(["ffmpeg", "-v", "error", "-i", generate_clip(tmp_path / "clip.mp4", 3),
                    "-c", "copy", source], check=True)
    run_ingest(cluster, source)
    complete = get_title(cluster, "recording")
    os.truncate(source, source.stat().st_size // 2 // 188 * 188)
    result = run_ingest(cluster, source, check=False)
    assert result.returncode == 1 and "may be truncated" in result.stderr
    assert get_title(cluster, "recording") == complete
    run_ingest(cluster, source, "--allow-shorter")
    assert get_title(cluster, "recording")["duration_s"] < 2
    run_ingest(cluster, generate_clip(tmp_path / "clip.mp4", 0.5), "--title", "recording")
    assert get_title(cluster, "recording")["duration_s"] == pytest.approx(0.5, abs=0.1)


def run_during_ingest(cluster, manifest, rows, commands):
    """Runs `commands` after an ingest of `rows` has begun, and returns each row's status."""
    first_id = f"{manifest.stem}-first"
    manifest.write_text(f"file,id,name\nold.csv,{first_id},\nold.csv,blocked,\n" + rows)
    blocked_directory = cluster.directory / "ingest/blocked"
    blocked_directory.mkdir(exist_ok=True)
    lock = os.open(blocked_directory, os.O_RDONLY)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX)
            older = executor.submit(run_ingest, cluster, manifest, "--jobs", "1", "--json",
                                    check=False)
            wait_until(lambda: "version" in get_title(cluster, first_id))
            for arguments in commands:
                run_ingest(cluster, *arguments)
        finally:
            os.close(lock)
    return [title["status"] for title in json.loads(older.result().stdout)["titles"][2:]]


def test_a_manifest_undoes_no_change_made_before_the_turn_of_a_row(cluster, tmp_path):
    names = ("removed", "replaced", "renamed", "untouched")
    write_trace(tmp_path / "old.csv", 25)
    manifest = tmp_path / "changes.csv"
    rows = "".join(f"old.csv,{name},Old\n" for name in names)
    manifest.write_text("file,id,name\n" + rows)
    run_ingest(cluster, manifest)
    statuses = run_during_ingest(cluster, manifest, rows, [
        ["--remove", "removed"], [write_trace(tmp_path / "new.csv", 50), "--title", "replaced"],
        ["--title", "renamed", "--name", "New"]])
    assert statuses == ["failed"] * 3 + ["unchanged"]
    assert "version" not in get_title(cluster, "removed")
    assert get_title(cluster, "replaced")["frame_count"] == 50
    assert get_title(cluster, "renamed")["name"] == "New"


def test_an_unchanged_answer_stops_an_older_running_ingest(cluster, tmp_path):
    write_trace(tmp_path / "old.csv", 50)
    confirmed = write_trace(tmp_path / "confirmed.csv", 25)
    run_ingest(cluster, confirmed)
    assert run_during_ingest(cluster, tmp_path / "confirmation.csv", "old.csv,confirmed,\n",
                             [[confirmed]]) == ["failed"]


def test_a_cut_trace_does_not_replace_its_title(cluster, tmp_path):
    run_ingest(cluster, write_trace(tmp_path / "cut.csv", 50))
    result = run_ingest(cluster, write_trace(tmp_path / "cut.csv", 25), check=False)
    assert result.returncode == 1 and "--allow-shorter" in result.stderr


def test_a_source_that_changes_during_its_encode_is_refused(cluster, tmp_path, monkeypatch):
    clip = generate_clip(tmp_path / "growing.mp4", 1)
    wrapper = tmp_path / "ffmpeg"
    wrapper.write_text(f'#!/bin/sh\ntouch "{clip}"\nexec {shutil.which("ffmpeg")} "$@"\n')
    wrapper.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    result = run_ingest(cluster, clip, check=False)
    assert result.returncode == 1 and "has changed during the encode" in result.stderr
    assert cluster.send_request("GET", "/v1/titles/growing").status == 404


def test_a_stream_that_ends_within_a_frame_is_published_only_on_request(cluster, tmp_path):
    source = tmp_path / "first.ts"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=320x180:d=2",
                    "-g", "1", "-q", "1", source], check=True)
    os.truncate(source, source.stat().st_size - 188 * 10)
    result = run_ingest(cluster, source, check=False)
    assert result.returncode == 1 and "ends within a frame" in result.stderr
    assert "version" not in get_title(cluster, "first")
    run_ingest(cluster, source, "--allow-shorter")
    assert "version" in get_title(cluster, "first")
