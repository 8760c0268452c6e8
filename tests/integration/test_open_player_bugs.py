"""Open bugs of stock players in suspensions and outages. Each depends on timing."""

import contextlib
import subprocess
import time

import pytest

from api_support import CATALOG, select_standby
from harness import wait_until
from media_support import set_egress_caps, wait_for_reservation
from test_kept_connections import assert_frames_are_consecutive, wait_for_state
from test_paused_readers import open_stream


@pytest.mark.xfail(raises=AssertionError, reason="each held reconnection uses one of its retries")
def test_mpv_outlasts_a_long_suspension(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    output_path = tmp_path / "dump"
    command = ["mpv", "--no-config", "--really-quiet", "--network-timeout=1",
               f"--stream-dump={output_path}",
               f"{cluster.url}/v1/titles/title-0/stream.ts?viewer=suspended"]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as player:
        try:
            wait_until(lambda: output_path.exists() and output_path.stat().st_size)
            set_egress_caps(cluster, "PUT", {"rate_bps": 10_000})
            wait_for_state(cluster, "suspended", "suspended")
            with contextlib.suppress(subprocess.TimeoutExpired):
                player.wait(25)
            assert player.returncode is None
        finally:
            player.kill()


def read_for(response, duration_s):
    """Raises ConnectionResetError if the relay resets the connection. A silence ends the wait."""
    deadline = time.monotonic() + duration_s
    with contextlib.suppress(TimeoutError):
        while time.monotonic() < deadline:
            assert response.read1(1 << 16)


@pytest.mark.xfail(raises=ConnectionResetError, reason="it may be an ffmpeg that would reconnect")
def test_suspended_player_keeps_its_connection_beside_an_idle_relay(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    response, _ = open_stream(cluster, "playing")
    with response:
        relay = wait_for_reservation(cluster, "playing")["relay"]
        read_for(response, 1)
        cluster.run_command("cap", f"{relay}/egress", "10 kb/s")
        read_for(response, 20)


@pytest.mark.xfail(raises=ConnectionResetError, reason="the relay takes the drop for a partition")
def test_player_keeps_its_connection_through_a_real_drop_of_its_origins(
        start_cluster, network_namespaces):
    cluster = start_cluster({"catalog": CATALOG, "topology": {"origin_count": 2}})
    response, _ = open_stream(cluster, "playing")
    with response:
        read_for(response, 1)
        for origin in ("origin-0", "origin-1"):
            cluster.run_command("fault", "set_capacity", f"{origin}/egress", "20 kb/s")
        read_for(response, 10)


@pytest.mark.xfail(raises=AssertionError,
                   reason="after a failed reconnection, ffmpeg takes chunk headers for media")
def test_ffmpeg_writes_intact_frames_after_its_controller_and_relay_pause(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": CATALOG, "topology": {"relay_count": 1}}, ["--loopback"])
    leader = select_standby(cluster)
    output_path = tmp_path / "output"
    url = cluster.get_node(leader)["url"] + "/v1/titles/title-0/stream.ts"
    command = ["ffmpeg", "-v", "quiet", "-reconnect", "1", "-rw_timeout", "2000000", "-f", "data",
               "-i", url, "-map", "0", "-c", "copy", "-flush_packets", "1", "-f", "data",
               output_path]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as player:
        try:
            wait_until(lambda: output_path.exists() and output_path.stat().st_size)
            cluster.run_command("fault", "pause", leader)
            time.sleep(3)
            cluster.run_command("fault", "pause", "relay-0")
            time.sleep(4.6)  # The read and the first reconnection time out.
            cluster.run_command("fault", "resume", "relay-0")
            time.sleep(5)
            cluster.run_command("fault", "resume", leader)
        finally:
            player.kill()
    assert_frames_are_consecutive(output_path.read_bytes())
