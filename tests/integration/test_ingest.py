"""The ingest and curve commands."""

import json
from xml.etree import ElementTree

from harness import run_wavelength, wait_until
from media_support import generate_clip, run_ingest, wait_for_origins

TRACE = "time_s,size_bytes,keyframe\n0,1000,1\n1,3000,0\n2,2000,0\n3,100,0\n"


def get_statuses(result):
    return {title["id"]: title["status"] for title in json.loads(result.stdout)["titles"]}


def test_curve_prints_and_plots_minimum_rate(tmp_path):
    trace = tmp_path / "trace.csv"
    trace.write_text(TRACE)
    result = run_wavelength(
        "curve", trace, "--buffer", "3500", "--json", "--plot", tmp_path / "curve.svg")
    report = json.loads(result.stdout)
    assert (report["min_rate_bps"], report["frame_count"]) == (8 * (3000 + 2000 - 3500), 4)
    assert "12 kb/s" in ElementTree.parse(tmp_path / "curve.svg").getroot().itertext()
    assert "largest frame" in run_wavelength("curve", trace, "--buffer", "10", check=False).stderr


def test_manifest_continues_past_bad_file_and_resumes(cluster, tmp_path):
    clip = generate_clip(tmp_path / "good.mp4", 3).read_bytes()
    (tmp_path / "cut.mp4").write_bytes(clip[:len(clip) // 2])
    (tmp_path / "trace.csv").write_text(TRACE)
    manifest = tmp_path / "manifest.csv"
    manifest.write_text("file,id,name\ncut.mp4,,\ngood.mp4,été,Good film\ntrace.csv,,\n", "utf-8")

    result = run_ingest(cluster, manifest, "--json", check=False)
    assert result.returncode == 1 and "truncated" in result.stderr
    assert get_statuses(result) == {"cut": "failed", "été": "published", "trace": "published"}
    assert cluster.send_request("GET", "/v1/titles/cut").status == 404
    assert cluster.send_request("GET", "/v1/titles/%C3%A9t%C3%A9").json()["name"] == "Good film"
    assert len(cluster.run_command("play", "trace", "--output", "-", text=False).stdout) == 6100

    (tmp_path / "cut.mp4").write_bytes(clip)
    assert get_statuses(run_ingest(cluster, manifest, "--json")) == {
        "cut": "published", "été": "unchanged", "trace": "unchanged"}


def test_failed_upload_keeps_the_encode(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0}}, ["--loopback"])
    clip = generate_clip(tmp_path / "remote.mp4", 1)
    (tmp_path / "token").write_text("wrong")
    command = ["ingest", clip, "--url", cluster.url, "--work-directory", tmp_path, "--token-file"]
    assert run_wavelength(*command, tmp_path / "token", check=False).returncode == 1
    cluster.run_command("fault", "kill", "origins")
    token_file = cluster.directory / "operator_token"
    assert run_wavelength(*command, token_file, check=False).returncode == 1
    cluster.run_command("fault", "restart", "origins")
    wait_for_origins(cluster)
    assert cluster.send_request("GET", "/v1/titles/remote").status == 404

    record = tmp_path / "remote/build_record"
    build_time = record.stat().st_mtime_ns
    run_wavelength(*command, token_file)
    assert cluster.send_request("GET", "/v1/titles/remote").status == 200
    assert record.stat().st_mtime_ns == build_time
    assert list(record.parent.iterdir()) == [record]


def test_title_is_replaced_removed_and_published_again(cluster, tmp_path):
    for duration_s in (1, 2):
        run_ingest(cluster, generate_clip(tmp_path / "film.mp4", duration_s))
        assert cluster.send_request("GET", "/v1/titles/film").json()["duration_s"] == duration_s
    run_ingest(cluster, "--remove", "film")
    assert cluster.send_request("GET", "/v1/titles/film").status == 404
    assert run_ingest(cluster, "--remove", "film", check=False).returncode == 1
    assert get_statuses(run_ingest(cluster, tmp_path, "--json")) == {"film": "published"}


def test_replacement_keeps_the_name_and_the_subtitles_of_playing_streams(cluster, tmp_path):
    subtitles = tmp_path / "first.en.vtt"
    subtitles.write_text("WEBVTT\n\n00:00.000 --> 00:01.000\nHello\n")
    run_ingest(cluster, generate_clip(tmp_path / "first.mp4", 1), "--title", "drama",
               "--name", "The Drama", "--description", "In two acts")
    version = cluster.send_request("GET", "/v1/titles/drama").json()["version"]
    run_ingest(cluster, generate_clip(tmp_path / "second.mp4", 2), "--title", "drama")

    title = cluster.send_request("GET", "/v1/titles/drama").json()
    assert (title["name"], title["description"]) == ("The Drama", "In two acts")
    assert title["subtitle_languages"] == []
    query = f"subtitles/en.vtt?version={version}"
    assert cluster.send_request("GET", f"/v1/titles/drama/{query}").body == subtitles.read_bytes()
    assert cluster.send_request("GET", f"/v1/titles/title-0/{query}").status == 404


def test_a_new_name_needs_no_encode(cluster, tmp_path):
    clip = generate_clip(tmp_path / "renamed.mp4", 1)
    run_ingest(cluster, clip, "--name", "First")
    version = cluster.send_request("GET", "/v1/titles/renamed").json()["version"]
    record = cluster.directory / "ingest/renamed/build_record"
    build_time = record.stat().st_mtime_ns

    for source, name in (([clip], "Second"), (["--title", "renamed"], "Third")):
        run_ingest(cluster, *source, "--name", name)
        [title] = cluster.send_request("GET", f"/v1/titles?q={name}").json()["titles"]
        assert (title["name"], title["version"]) == (name, version)
    assert record.stat().st_mtime_ns == build_time
    assert get_statuses(run_ingest(cluster, clip, "--json")) == {"renamed": "unchanged"}
    assert run_ingest(cluster, "--title", "absent", "--name", "A", check=False).returncode == 1


def test_title_that_is_taken_down_can_be_replaced(cluster, tmp_path):
    run_ingest(cluster, generate_clip(tmp_path / "disputed.mp4", 1), "--name", "Disputed")
    cluster.run_command("takedown", "disputed")
    run_ingest(cluster, generate_clip(tmp_path / "disputed.mp4", 2))
    assert cluster.send_request("GET", "/v1/titles/disputed").status == 410
    cluster.run_command("takedown", "disputed", "--undo")
    wait_until(lambda: cluster.send_request("GET", "/v1/titles/disputed").status == 200)
    title = cluster.send_request("GET", "/v1/titles/disputed").json()
    assert (title["name"], title["duration_s"]) == ("Disputed", 2)
