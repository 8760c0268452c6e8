"""Stock players that cannot reconnect, through a drain and through a suspension."""

import struct
from concurrent.futures import ThreadPoolExecutor

from api_support import CATALOG
from harness import wait_until
from media_support import set_egress_caps, wait_for_reservation
from test_paused_readers import open_stream


def assert_frames_are_consecutive(data):
    indexes, offset = [], 0
    while offset + 8 <= len(data):
        size, index = struct.unpack_from("<II", data, offset)
        indexes.append(index)
        offset += size
    assert indexes and indexes == list(range(len(indexes)))


def wait_for_state(cluster, viewer, state):
    wait_until(lambda: wait_for_reservation(cluster, viewer)["state"] == state)


def test_drain_waits_for_the_connection_of_a_parked_player(start_cluster):
    cluster = start_cluster({"catalog": CATALOG, "admission": {"pause_timeout_s": 2}},
                            ["--loopback"])
    response, _ = open_stream(cluster, "parked")
    with response:
        relay = wait_for_reservation(cluster, "parked")["relay"]
        wait_for_state(cluster, "parked", "parked")
        result = cluster.run_command("drain", relay, "--timeout", "1", check=False)
        assert result.returncode == 1 and f"{relay} has 1 streams" in result.stderr
        data = response.read(1 << 20)
        assert len(data) == 1 << 20
        assert_frames_are_consecutive(data)
    cluster.run_command("drain", relay, "--timeout", "60")


def test_playing_player_keeps_its_connection_through_a_suspension(start_cluster):
    cluster = start_cluster({"catalog": CATALOG}, ["--loopback"])
    response, _ = open_stream(cluster, "playing")
    is_resumed = False

    def read_past_resume():
        data = b""
        while not is_resumed:
            part = response.read1(1 << 16)
            assert part
            data += part
        return data + response.read(1 << 18)

    with response, ThreadPoolExecutor() as executor:
        reader = executor.submit(read_past_resume)
        try:
            set_egress_caps(cluster, "PUT", {"rate_bps": 10_000})
            wait_for_state(cluster, "playing", "suspended")
            set_egress_caps(cluster, "DELETE")
            wait_until(lambda: reader.done()
                       or wait_for_reservation(cluster, "playing")["state"] == "admitted")
        finally:
            is_resumed = True
        assert_frames_are_consecutive(reader.result())
