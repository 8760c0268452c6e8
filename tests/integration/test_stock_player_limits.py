"""Limits of players that do not follow the set-top protocol."""

import subprocess

import pytest

from api_support import CATALOG, select_standby
from harness import wait_until
from media_support import FRAME_RATE, generate_clip, list_causes, run_ingest, wait_for_reservation
from test_players import get_stream_url

DURATION_S = 30


def crash_relay_under_ffmpeg(start_cluster, tmp_path, *options):
    """Returns ffmpeg's exit status and whether it has written every frame."""
    cluster = start_cluster({"catalog": {"title_count": 1}}, ["--loopback"])
    run_ingest(cluster, generate_clip(tmp_path / "film.mp4", DURATION_S))
    command = ["ffmpeg", "-v", "quiet", *options, "-i", get_stream_url(cluster, "film", "plain"),
               "-an", "-c", "copy", "-flush_packets", "1", "-f", "framecrc", "-"]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as player:
        output = player.stdout.readline()
        cluster.run_command("fault", "kill", wait_for_reservation(cluster, "plain")["relay"])
        output += player.stdout.read()
    return player.returncode, output.count(b"\n0,") == DURATION_S * FRAME_RATE


@pytest.mark.xfail(strict=True, reason="ffmpeg needs -reconnect 1 to return to the controller")
def test_plain_ffmpeg_finishes_after_a_relay_crash(start_cluster, tmp_path):
    assert crash_relay_under_ffmpeg(start_cluster, tmp_path) == (0, True)


def test_ffmpeg_with_xerror_fails_if_a_relay_crash_truncates_its_film(start_cluster, tmp_path):
    assert crash_relay_under_ffmpeg(start_cluster, tmp_path, "-xerror") == (1, False)


def test_probe_and_playback_take_one_reservation_across_a_takeover(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    leader = select_standby(cluster)
    path = "/v1/titles/title-0/stream.ts?viewer=prober"
    wait_until(lambda: cluster.send_request("HEAD", path).status == 302)
    cluster.run_command("fault", "kill", leader)

    def are_nodes_up():  # The leader gives out no stream whose relay it does not hear.
        status = cluster.send_request("GET", "/v1/resources", as_operator=True).json()
        nodes = status.get("nodes")
        return nodes and all(node["availability"] == "up" for node in nodes)

    wait_until(are_nodes_up)
    wait_until(lambda: cluster.send_request("GET", path).status == 302)
    assert list_causes(cluster, "prober").count("play") == 1
