"""An archive on several machines: what counts as unchanged, parts, and subtitles alone."""

import json
import os
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from media_support import generate_clip, run_ingest

TTML = """<tt xmlns="http://www.w3.org/ns/ttml" xml:lang="fr"><body><div>
<p begin="10:00:00.200" end="10:00:00.800">Bonjour</p></div></body></tt>"""


@pytest.fixture
def encode_log(tmp_path, monkeypatch):
    """A file with one line for each run of x264 by a later command."""
    log_file = tmp_path / "encodes"
    log_file.touch()
    wrapper = tmp_path / "bin/ffmpeg"
    wrapper.parent.mkdir()
    wrapper.write_text(f'#!/bin/sh\ncase "$*" in *-x264-params*) echo >> "{log_file}";; esac\n'
                       f'exec {shutil.which("ffmpeg")} "$@"\n')
    wrapper.chmod(0o755)
    monkeypatch.setenv("PATH", f"{wrapper.parent}:{os.environ['PATH']}")
    return log_file


def count_encodes(encode_log):
    return encode_log.stat().st_size


def ingest_remotely(cluster, *arguments):
    """Returns each title's status, from a command with an empty work directory."""
    with tempfile.TemporaryDirectory(dir=cluster.directory) as directory:
        result = cluster.run_command("ingest", *arguments, "--json", "--work-directory", directory)
    return {title["id"]: title["status"] for title in json.loads(result.stdout)["titles"]}


def write_subtitles(path, text):
    path.write_text(f"1\n00:00:00,100 --> 00:00:00,900\n{text}\n")
    return path


def get_title(cluster, title_id):
    return cluster.send_request("GET", f"/v1/titles/{title_id}").json()


def read_subtitles(cluster, title_id):
    """Returns the last line of each track, by its language."""
    return {language: cluster.send_request(
        "GET", f"/v1/titles/{title_id}/subtitles/{language}.vtt").body.decode().splitlines()[-1]
        for language in get_title(cluster, title_id)["subtitle_languages"]}


def list_media_inodes(cluster, title_id):
    version = get_title(cluster, title_id)["version"]
    return {path.stat().st_ino for path in cluster.directory.glob(f"data/*/titles/{version}/*.ts")}


def test_the_contents_and_options_decide_what_is_unchanged(cluster, tmp_path, encode_log):
    (tmp_path / "first").mkdir()
    clip = generate_clip(tmp_path / "first/moved.mp4", 1)
    write_subtitles(tmp_path / "first/moved.en.srt", "Hello")
    assert ingest_remotely(cluster, clip) == {"moved": "published"}
    copy = shutil.copytree(clip.parent, tmp_path / "second") / clip.name
    for source in (clip, copy, copy):
        assert ingest_remotely(cluster, source) == {"moved": "unchanged"}
    inodes = list_media_inodes(cluster, "moved")

    write_subtitles(copy.with_suffix(".en.srt"), "Howdy")
    assert ingest_remotely(cluster, copy) == {"moved": "published"}
    assert read_subtitles(cluster, "moved") == {"en": "Howdy"}
    assert inodes and list_media_inodes(cluster, "moved") == inodes
    assert count_encodes(encode_log) == 1

    contents = copy.read_bytes()
    copy.write_bytes(contents.replace(b"Lavf", b"LAVF"))
    for options in ([], ["--crf", "30"], ["--crf", "30", "--force"]):
        assert ingest_remotely(cluster, copy, *options) == {"moved": "published"}
    assert ingest_remotely(cluster, copy, "--crf", "30") == {"moved": "unchanged"}
    assert count_encodes(encode_log) == 4


def test_subtitles_change_alone_and_outlast_the_sources(cluster, tmp_path, encode_log):
    clip = tmp_path / "master.mov"
    subprocess.run(["ffmpeg", "-v", "error", "-i", generate_clip(tmp_path / "plain.mp4", 1),
                    "-c", "copy", "-timecode", "10:00:00:00", clip], check=True)
    sidecar = write_subtitles(tmp_path / "master.en.srt", "Helo")
    write_subtitles(tmp_path / "master.it.srt", "Ciao")
    ingest_remotely(cluster, clip, "--name", "The Master")
    inodes = list_media_inodes(cluster, "master")
    media = cluster.run_command("play", "master", "--output", "-", text=False).stdout

    (tmp_path / "late").mkdir()
    files = [write_subtitles(tmp_path / "late/master.en.srt", "Hello"), tmp_path / "late/a.ttml"]
    files[1].write_text(TTML)
    for status in ("published", "unchanged"):
        assert ingest_remotely(cluster, *files, "--title", "master") == {"master": status}
    ingest_remotely(cluster, "--title", "master", "--remove-subtitles", "it")
    expected = {"en": "Hello", "fr": "Bonjour"}
    assert read_subtitles(cluster, "master") == expected
    assert b"00:00.200 --> 00:00.800" in cluster.send_request(
        "GET", "/v1/titles/master/subtitles/fr.vtt").body
    assert get_title(cluster, "master")["name"] == "The Master"
    assert cluster.run_command("play", "master", "--output", "-", text=False).stdout == media

    assert ingest_remotely(cluster, clip) == {"master": "unchanged"}
    write_subtitles(tmp_path / "master.de.srt", "Hallo")
    ingest_remotely(cluster, clip)
    assert read_subtitles(cluster, "master") == expected | {"de": "Hallo"}
    assert list_media_inodes(cluster, "master") == inodes and count_encodes(encode_log) == 1

    write_subtitles(sidecar, "Good day")
    ingest_remotely(cluster, clip, "--crf", "30")
    assert read_subtitles(cluster, "master") == expected | {"de": "Hallo", "en": "Good day"}
    result = run_ingest(cluster, generate_clip(tmp_path / "cut.mp4", 2), "--title", "master")
    assert "its duration has changed" in result.stderr and read_subtitles(cluster, "master") == {}


def test_bad_subtitles_change_nothing(cluster, tmp_path):
    run_ingest(cluster, generate_clip(tmp_path / "kept.mp4", 1))
    version = get_title(cluster, "kept")["version"]
    (tmp_path / "kept.fr.ttml").write_text(TTML)
    (tmp_path / "kept.de.srt").touch()
    for arguments, message in (
            ([tmp_path / "kept.fr.ttml"], "has no timecode"),
            ([tmp_path / "kept.de.srt"], "give no track"),
            (["--title", "kept", "--remove-subtitles", "de"], 'has no subtitles "de"'),
            ([write_subtitles(tmp_path / "absent.en.srt", "Hello")], "is not published")):
        result = run_ingest(cluster, *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert get_title(cluster, "kept")["version"] == version


@pytest.mark.parametrize("change", ["none", "alone", "beside"])
def test_the_work_directory_supplies_a_source_that_the_record_lacks(
        cluster, tmp_path, encode_log, change):
    clip = generate_clip(tmp_path / f"{change}.mp4", 1)
    run_ingest(cluster, clip)
    # Release 0.3.0 recorded no source in the cluster, and wrote the same build record.
    path = f"/v1/publications/{change}/source?version={get_title(cluster, change)['version']}"
    assert cluster.send_request("PUT", path, b"", as_operator=True).status == 204
    if change == "alone":
        run_ingest(cluster, write_subtitles(tmp_path / "text.de.srt", "Hallo"), "--title", change)
    if change == "beside":
        write_subtitles(clip.with_suffix(".de.srt"), "Hallo")
    run_ingest(cluster, clip)
    assert ingest_remotely(cluster, clip) == {change: "unchanged"}
    assert count_encodes(encode_log) == 1
    assert read_subtitles(cluster, change) == ({} if change == "none" else {"de": "Hallo"})


def test_parts_that_run_at_once_publish_each_title_once(cluster, tmp_path):
    title_ids = [f"part-title-{index:02}" for index in range(13)]
    for title_id in title_ids:
        (tmp_path / f"{title_id}.csv").write_text("time_s,size_bytes\n0,1000\n1,3000\n")
    with ThreadPoolExecutor(4) as pool:
        parts = list(pool.map(lambda index: ingest_remotely(
            cluster, tmp_path, "--part-count", 4, "--part-index", index), range(4)))
    assert sorted(map(len, parts)) == [3, 3, 3, 4]
    assert sorted(item for part in parts for item in part.items()) == [
        (title_id, "published") for title_id in title_ids]
    assert ingest_remotely(cluster, tmp_path) == dict.fromkeys(title_ids, "unchanged")
