"""Unmodified players while their relay is drained or crashes."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from media_support import (FRAME_RATE, force_downgrade, generate_clip, list_causes, run_ingest,
                           set_egress_caps, wait_for_reservation)
from test_players import (PICTURE_SIZE, PLAYER_COMMANDS, get_stream_url,
                          open_with_small_socket_buffer, read_synthetic_frames)

SHORT_DURATION_S = 24


@pytest.fixture(scope="module")
def short_title(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("clip")
    run_ingest(cluster, generate_clip(directory / "short.mp4", SHORT_DURATION_S))


def count_pictures(cluster, player, viewer=None):
    command = PLAYER_COMMANDS[player].format(url=get_stream_url(cluster, "short", viewer or player))
    user = "nobody" if player == "vlc" and os.geteuid() == 0 else None
    result = subprocess.run(command.split(), capture_output=True, timeout=90, user=user)
    return len(result.stdout) // PICTURE_SIZE


def test_players_that_cannot_reconnect_finish_on_a_drained_relay(cluster, short_title):
    players = ("vlc", "gstreamer", "ffmpeg")
    relays = ("relay-0", "relay-1", "relay-2")
    with ThreadPoolExecutor() as executor:
        # With the third relay drained at first, the streams have a free one to be moved to.
        cluster.run_command("drain", relays[2])
        counts = [executor.submit(count_pictures, cluster, player) for player in players]
        for player in players:
            wait_for_reservation(cluster, player)
        cluster.run_command("drain", relays[2], "--undo")
        for relay in relays[:2]:
            cluster.run_command("drain", relay, "--timeout", 0)
        assert [count.result() for count in counts] == [SHORT_DURATION_S * FRAME_RATE] * 3
    for relay in relays[:2]:
        cluster.run_command("drain", relay, "--timeout", 60)
        cluster.run_command("drain", relay, "--undo")


def test_mpv_decodes_every_frame_across_a_downgrade_and_a_relay_crash(cluster, short_title):
    with ThreadPoolExecutor() as executor:
        count = executor.submit(count_pictures, cluster, "mpv", "crash")
        # mpv has read the stream's end, and returned to its start.
        wait_until(lambda: list_causes(cluster, "crash").count("reconnect") >= 2)
        force_downgrade(cluster, "crash", "short")
        set_egress_caps(cluster, "DELETE")
        relay = wait_for_reservation(cluster, "crash")["relay"]
        cluster.run_command("fault", "kill", relay)
        wait_until(lambda: "relay_failover" in list_causes(cluster, "crash"))
        assert count.result() == SHORT_DURATION_S * FRAME_RATE
    assert list_causes(cluster, "crash").count("play") == 1


def test_paused_player_continues_on_a_drained_relay(start_cluster):
    catalog = {"title_count": 1, "duration_s": 120, "mean_rate": "4 Mb/s"}
    cluster = start_cluster({"catalog": catalog}, ["--loopback"])
    with open_with_small_socket_buffer(get_stream_url(cluster, "title-0", "paused")) as response:
        read_synthetic_frames(response, range(30))
        wait_until(lambda: wait_for_reservation(cluster, "paused")["state"] == "paused", 60)
        relay = wait_for_reservation(cluster, "paused")["relay"]
        assert cluster.run_command("drain", relay, "--timeout", 1, check=False).returncode == 1
        read_synthetic_frames(response, range(30, 480))
    assert "resume" in list_causes(cluster, "paused")
