"""Unmodified players on /v1/titles/ID/stream.ts."""

import os
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

import pytest
from harness import send_request, wait_until
from media_support import (FRAME_RATE, force_downgrade, generate_clip, list_causes, list_events,
                           run_ingest, set_egress_caps, wait_for_reservation)

SHORT_DURATION_S = 4
PICTURE_SIZE = 320 * 180 * 3 // 2

# Each writes the decoded pictures to standard output.
PLAYER_COMMANDS = {
    "ffmpeg": "ffmpeg -v error -i {url} -fps_mode passthrough -f rawvideo -",
    "mpv": "mpv --no-config --really-quiet --no-audio --of=rawvideo --ovc=rawvideo --o=- {url}",
    "gstreamer": "gst-launch-1.0 -q uridecodebin uri={url} ! video/x-raw ! fdsink",
    "vlc": "cvlc -q --aout dummy --no-sout-audio --play-and-exit "
           "--sout #transcode{{vcodec=I420}}:std{{access=file,mux=raw,dst=-}} {url}",
}


@pytest.fixture(scope="module")
def short_title(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("clip")
    run_ingest(cluster, generate_clip(directory / "short.mp4", SHORT_DURATION_S))


def get_stream_url(cluster, title_id, viewer):
    return f"{cluster.url}/v1/titles/{title_id}/stream.ts?viewer={viewer}"


def decode_with_reconnection(url):
    """Returns the checksum lines of the video frames and those of the audio frames."""
    result = subprocess.run(
        ["ffmpeg", "-v", "error", "-xerror", "-reconnect", "1", "-rw_timeout", "2000000", "-i", url,
         "-f", "framemd5", "-"], capture_output=True, text=True, timeout=120)
    assert result.returncode == 0 and "h264" not in result.stderr, result.stderr
    lines = result.stdout.splitlines()
    return [[line for line in lines if line.startswith(prefix)] for prefix in ("0,", "1,")]


@pytest.mark.parametrize("player", PLAYER_COMMANDS)
def test_player_decodes_every_frame_with_one_reservation(cluster, short_title, player):
    command = PLAYER_COMMANDS[player].format(url=get_stream_url(cluster, "short", player))
    # VLC refuses to run as root.
    user = "nobody" if player == "vlc" and os.geteuid() == 0 else None
    result = subprocess.run(command.split(), capture_output=True, timeout=60, user=user)
    assert len(result.stdout) // PICTURE_SIZE == SHORT_DURATION_S * FRAME_RATE, result.stderr
    assert list_causes(cluster, player).count("play") == 1


def assert_no_missing_frame(video, audio, duration_s):
    assert len(video) == duration_s * FRAME_RATE
    for lines in (video, audio):
        timestamps = [int(line.split(",")[2]) for line in lines]
        assert len({after - before for before, after in zip(timestamps, timestamps[1:])}) == 1


def test_ffmpeg_decodes_across_downgrade_and_upgrade(start_cluster, tmp_path):
    cluster = start_cluster()
    run_ingest(cluster, generate_clip(tmp_path / "long.mp4", 34))
    url = get_stream_url(cluster, "long", "a")
    with ThreadPoolExecutor() as executor:
        decoding = executor.submit(decode_with_reconnection, url)
        wait_for_reservation(cluster, "a")
        time.sleep(2)
        force_downgrade(cluster, "a", "long")
        set_egress_caps(cluster, "DELETE")
        assert_no_missing_frame(*decoding.result(), duration_s=34)
    assert list_causes(cluster, "a").count("play") == 1
    renditions = {event["generation"]: event.get("reservation", {}).get("rendition")
                  for event in list_events(cluster, "a")}
    switches = cluster.send_request(
        "GET", "/v1/events?order=oldest&type=switch_applied", as_operator=True).json()["events"]
    applied_renditions = [renditions[switch["generation"]] for switch in switches]
    assert applied_renditions[0] > 0 and applied_renditions[-1] == 0


def test_ffmpeg_continues_across_downgrade_and_relay_kill(start_cluster, tmp_path):
    cluster = start_cluster()
    run_ingest(cluster, generate_clip(tmp_path / "long.mp4", 30))
    with ThreadPoolExecutor() as executor:
        decoding = executor.submit(decode_with_reconnection, get_stream_url(cluster, "long", "a"))
        wait_for_reservation(cluster, "a")
        time.sleep(4)
        force_downgrade(cluster, "a", "long")
        time.sleep(5)
        set_egress_caps(cluster, "DELETE")
        cluster.run_command("fault", "kill", wait_for_reservation(cluster, "a")["relay"])
        assert_no_missing_frame(*decoding.result(), duration_s=30)
    assert list_causes(cluster, "a").count("play") == 1
    wait_until(lambda: "relay_failover" in list_causes(cluster, "a"))


def test_probes_share_the_reservation_of_the_playback(cluster):
    url = get_stream_url(cluster, "title-0", "probing")
    headers = {"User-Agent": "player-without-cookies"}
    redirect = send_request("HEAD", url, headers=headers)
    assert send_request("HEAD", redirect.headers["Location"]).status == 200
    with urlopen(Request(url, headers={**headers, "Range": "bytes=0-1"})) as probe:
        prefix = probe.read()
    with urlopen(Request(url, headers=headers)) as response:
        assert response.read(2) == prefix
    assert list_causes(cluster, "probing").count("play") == 1


def read_synthetic_frames(response, frame_indexes, interval_s=0):
    for expected_index in frame_indexes:
        size, index = struct.unpack("<II", response.read(8))
        assert index == expected_index
        response.read(size - 8)
        time.sleep(interval_s)


def open_with_small_socket_buffer(url):
    response = urlopen(url, timeout=30)
    with socket.socket(fileno=os.dup(response.fileno())) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    return response


def test_stopped_and_slow_readers_continue_from_the_next_byte(start_cluster):
    catalog = {"title_count": 1, "duration_s": 120, "mean_rate": "4 Mb/s"}
    cluster = start_cluster({"catalog": catalog}, ["--loopback"])
    with open_with_small_socket_buffer(get_stream_url(cluster, "title-0", "stopped")) as stopped:
        read_synthetic_frames(stopped, range(30))
        with open_with_small_socket_buffer(get_stream_url(cluster, "title-0", "slow")) as slow:
            read_synthetic_frames(slow, range(90), interval_s=5 / 30)
        assert wait_for_reservation(cluster, "stopped")["state"] == "paused"
        read_synthetic_frames(stopped, range(30, 480))
    assert "resume" in list_causes(cluster, "stopped")
