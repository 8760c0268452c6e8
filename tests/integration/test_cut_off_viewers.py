"""Viewers whose controllers cannot see whether they are alive."""

import contextlib
import signal
import subprocess

from api_support import CATALOG
from harness import EXECUTABLE, wait_until
from media_support import list_causes, wait_for_reservation
from test_play import list_frame_indexes, wait_for_message


@contextlib.contextmanager
def start_playing(cluster, viewer, output):
    command = [EXECUTABLE, "play", "title-0", "--cluster", cluster.directory, "--viewer", viewer,
               "--output", output]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE) as player:
        try:
            wait_for_message(player, "playing")
            yield player
        finally:
            player.kill()


def test_viewer_that_leaves_a_relay_without_controllers_is_released(
        start_cluster, network_namespaces, tmp_path):
    cluster = start_cluster({"catalog": CATALOG})
    with start_playing(cluster, "leaving", tmp_path / "output"):
        relay = wait_for_reservation(cluster, "leaving")["relay"]
        cluster.run_command("fault", "isolate", relay,
                            "--peer", "controller-0", "--peer", "controller-1")
    wait_until(lambda: "vanish" in list_causes(cluster, "leaving"))


def test_player_continues_after_it_has_reached_no_node_for_long(
        start_cluster, network_namespaces, tmp_path):
    catalog = {"title_count": 1, "duration_s": 16, "mean_rate": "4 Mb/s"}
    cluster = start_cluster({"catalog": catalog})
    with start_playing(cluster, "offline", tmp_path / "output") as player:
        relay = wait_for_reservation(cluster, "offline")["relay"]
        player.send_signal(signal.SIGSTOP)
        cluster.run_command("fault", "kill", relay)
        wait_until(lambda: "vanish" in list_causes(cluster, "offline"))
        player.send_signal(signal.SIGCONT)
        assert player.wait(timeout=60) == 0
    assert list_frame_indexes((tmp_path / "output").read_bytes()) == list(range(16 * 30))
