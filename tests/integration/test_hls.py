"""Unmodified players on /v1/titles/ID/master.m3u8."""

import http.client
import re
import subprocess
import time
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest
from harness import Cluster, send_request, wait_until
from hls_support import (get_dash_url, get_master_url, list_playlist_urls, list_segment_urls,
                         read_record, start_player)
from media_support import (FRAME_RATE, force_downgrade, generate_clip, list_causes, list_events,
                           run_ingest, set_egress_caps, wait_for_reservation)
from test_players import PICTURE_SIZE, PLAYER_COMMANDS, get_stream_url

SHORT_DURATION_S = 9


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("hls")
    catalog = {"title_count": 1, "duration_s": 120, "mean_rate": "1 Mb/s"}
    with Cluster(directory / "cluster", {"catalog": catalog}) as shared_cluster:
        run_ingest(shared_cluster, generate_clip(directory / "short.mp4", SHORT_DURATION_S))
        yield shared_cluster


def decode_frames(url):
    """Returns the checksums of the pictures and those of the audio frames."""
    result = subprocess.run(["ffmpeg", "-v", "error", "-xerror", "-i", url, "-f", "framemd5", "-"],
                            capture_output=True, text=True, timeout=60)
    # ffmpeg reports each redirect of a persistent connection, and then opens another.
    errors = [line for line in result.stderr.splitlines() if "Cannot reuse HTTP" not in line]
    assert result.returncode == 0 and not errors, result.stderr
    return [[line.split()[-1] for line in result.stdout.splitlines() if line.startswith(prefix)]
            for prefix in ("0,", "1,")]


def read_first_frame_index(url):
    with urlopen(url, timeout=30) as response:
        return int.from_bytes(response.read()[4:8], "little")


def test_ffmpeg_decodes_the_same_frames_as_from_stream_ts(cluster):
    video, audio = decode_frames(get_master_url(cluster, "short", "ffmpeg"))
    assert len(video) == SHORT_DURATION_S * FRAME_RATE
    assert [video, audio] == decode_frames(get_stream_url(cluster, "short", "reference"))
    assert list_causes(cluster, "ffmpeg").count("play") == 1


def test_mpv_and_a_player_that_probes_take_one_reservation_each(cluster):
    command = PLAYER_COMMANDS["mpv"].format(url=get_master_url(cluster, "short", "mpv"))
    result = subprocess.run(command.split(), capture_output=True, timeout=60)
    assert len(result.stdout) == PICTURE_SIZE * SHORT_DURATION_S * FRAME_RATE, result.stderr
    assert list_causes(cluster, "mpv").count("play") == 1

    url = get_master_url(cluster, "title-0", "probing")
    assert send_request("HEAD", url).status == 200
    assert list_playlist_urls(url) != list_playlist_urls(url)
    wait_until(lambda: list_causes(cluster, "probing").count("play") == 2)


def test_consecutive_segments_share_a_connection_and_a_plan(cluster):
    urls = list_segment_urls(get_master_url(cluster, "title-0", "consecutive"))
    assert len(urls) == 60
    connection = None
    for index, url in enumerate(urls[:3]):
        location = urlsplit(send_request("GET", url).headers["Location"])
        assert location.netloc != urlsplit(url).netloc
        connection = connection or http.client.HTTPConnection(location.netloc, timeout=30)
        connection.request("GET", f"{location.path}?{location.query}")
        response = connection.getresponse()
        assert not response.will_close
        assert int.from_bytes(response.read()[4:8], "little") == 60 * index
        if index == 0:
            causes = list_causes(cluster, "consecutive")
    connection.close()
    assert list_causes(cluster, "consecutive").count("seek") <= causes.count("seek") + 1


def test_requests_alone_seek_pause_and_resume_a_stream(cluster):
    urls = list_segment_urls(get_master_url(cluster, "title-0", "inferred"))
    for index in (0, 40, 41, 41, 7):
        assert read_first_frame_index(urls[index]) == 60 * index
    wait_until(lambda: wait_for_reservation(cluster, "inferred")["state"] == "paused")
    assert read_first_frame_index(urls[8]) == 480
    wait_until(lambda: wait_for_reservation(cluster, "inferred")["state"] == "admitted")
    assert list_causes(cluster, "inferred").count("play") == 1


def test_cmcd_becomes_a_playback_event(cluster):
    urls = list_segment_urls(get_master_url(cluster, "title-0", "reporting"))
    preflight = send_request("OPTIONS", urls[0], headers={
        "Origin": "http://page.example", "Access-Control-Request-Headers": "cmcd-request"})
    assert "*" in preflight.headers["Access-Control-Allow-Headers"]
    assert send_request("GET", urls[0] + "?CMCD=d%3D2000%2Csu").status == 302
    headers = {"CMCD-Object": "d=2000", "CMCD-Request": "bl=2000", "CMCD-Session": "msd=730"}
    assert send_request("GET", urls[1], headers=headers).status == 302
    [event] = wait_until(lambda: list_events(cluster, "reporting", "playback"))
    assert (event["startup_s"], event["stall_count"]) == (0.73, 0)


def test_a_browser_gets_a_position_track(cluster):
    master_url = get_master_url(cluster, "title-0", "position")
    master = send_request("GET", master_url, headers={"User-Agent": "Mozilla/5.0"}).body.decode()
    track_url = re.search(r'NAME="None",.*URI="([^"]+)"', master)[1]
    urls = list_playlist_urls(track_url)
    assert send_request("GET", urls[-1]).body == b"WEBVTT\n\n"
    assert send_request("GET", urls[0].replace("0.vtt", "99999.vtt")).status == 404
    assert send_request("GET", track_url + "000").status == 400


def test_a_drain_waits_for_a_redirected_player(cluster):
    url = list_segment_urls(get_master_url(cluster, "title-0", "redirected"))[0]

    def find_redirecting_relay():
        assert send_request("GET", url).status == 302
        nodes = cluster.send_request("GET", "/v1/resources", as_operator=True).json()["nodes"]
        [node] = [node for node in nodes if url.startswith(node["url"] + "/")]
        return node["redirected_player_count"] and node["name"]

    relay = wait_until(find_redirecting_relay)

    def is_drain_waiting():
        assert send_request("GET", url).status == 302
        result = cluster.run_command("drain", relay, "--timeout", 1, check=False)
        return "redirects" in result.stderr

    try:
        wait_until(is_drain_waiting)
    finally:
        cluster.run_command("drain", relay, "--undo")


def test_play_call_returns_a_manifest_url_that_a_takedown_ends(cluster):
    body = {"title": "title-0", "format": "hls", "position_s": 21}
    stream = cluster.send_request("POST", "/v1/streams", body).json()
    [media_url] = list_playlist_urls(stream["manifest_url"])
    assert "#EXT-X-START:TIME-OFFSET=21.0" in send_request("GET", media_url).body.decode()
    urls = list_playlist_urls(media_url)
    assert read_first_frame_index(urls[10]) == 600
    path = f"/v1/streams/{stream['id']}/takedown"
    assert cluster.send_request("POST", path, as_operator=True).status == 204
    location = send_request("GET", urls[11]).headers["Location"]
    assert send_request("GET", location).headers["Location"] == urls[11]
    for url in (urls[11], media_url):
        assert send_request("GET", url).json()["reason"] == "stream_taken_down"


def test_a_playlist_starts_at_least_one_second_before_the_end(cluster):
    [url] = list_playlist_urls(get_master_url(cluster, "title-0", "end", "&position_s=119.95"))
    assert "#EXT-X-START:TIME-OFFSET=119.0" in send_request("GET", url).body.decode()


def test_invalid_requests_are_refused(cluster):
    for query in ("&window_s=3", "&window_s=soon"):
        response = send_request("GET", get_master_url(cluster, "title-0", "invalid", query))
        assert response.status == 400 and "window_s" in response.json()["detail"]
    assert cluster.send_request("POST", "/v1/streams", {"title": "a", "format": "x"}).status == 400
    assert send_request("GET", get_master_url(cluster, "absent", "invalid")).status == 404
    assert list_events(cluster, "invalid") == []

    url = list_segment_urls(get_master_url(cluster, "title-0", "invalid"))[0]
    for name in ("60.ts", "-1.ts", "0.mp4", "99999999999.ts"):
        assert send_request("GET", url.removesuffix("0.ts") + name).status == 404
    assert send_request("HEAD", url).status == 405
    location = send_request("GET", url).headers["Location"]
    changed = location.replace("return=http", "return=ftp").replace("segment=0", "segment=60")
    assert send_request("GET", changed).status == 403


@pytest.mark.real_time
@pytest.mark.parametrize("library, get_url", [
    ("hls.js", get_master_url), ("dash.js", get_dash_url), ("shaka", get_dash_url)])
def test_library_plays_through_a_drop_a_relay_kill_and_a_seek(
        start_cluster, tmp_path, browser, library, get_url):
    cluster = start_cluster(
        {"catalog": {"title_count": 0}, "topology": {"relay_count": 2}})
    run_ingest(cluster, generate_clip(tmp_path / "long.mp4", 70))
    start_player(browser, get_url(cluster, "long", "a"), library)
    browser.wait_for_video_time(3)
    force_downgrade(cluster, "a", "long")
    browser.wait_for_video_time(9)
    set_egress_caps(cluster, "DELETE")

    relay = wait_for_reservation(cluster, "a")["relay"]
    kill_time = time.time()
    cluster.run_command("fault", "kill", relay)
    segment = wait_until(lambda: next(
        (entry for entry in read_record(browser)["segments"] if entry["relay"] != relay), None))
    if library == "hls.js":  # The others request nothing while their smaller buffers are full.
        assert segment["first_byte_time"] - kill_time < 3
    browser.wait_for_video_time(2 * segment["index"] + 3)
    # Shaka Player can wait twice after a seek into a segment; see docs/cmaf.md.
    target_s = 64 if library == "shaka" else 65
    browser.execute_script(f"document.querySelector('video').currentTime = {target_s}")
    wait_until(lambda: browser.read_video("ended"))

    record = read_record(browser)
    assert record["stalls"] == [] and not any(is_fatal for _, is_fatal in record["errors"])
    assert browser.read_video("getVideoPlaybackQuality().corruptedVideoFrames") == 0
    causes = list_causes(cluster, "a")
    assert causes.count("play") == 1 and {"capacity_drop", "relay_failover", "seek"} <= set(causes)
