"""A stock player behind a link that is slower than its title."""

import subprocess

from harness import wait_until
from media_support import generate_clip, list_events, run_ingest


def test_stock_player_gets_a_recorded_downgrade_on_a_slow_link(network_namespaces, start_cluster,
                                                               tmp_path):
    cluster = start_cluster({"network": {"access_rtt_ms": 20}})
    run_ingest(cluster, generate_clip(tmp_path / "film.mp4", 12))
    renditions = cluster.send_request("GET", "/v1/titles/film").json()["renditions"]
    capacity = f"{int(renditions[0]['mean_rate_bps'] * 0.6)} bps"
    cluster.run_command("fault", "set_capacity", "viewers/access", "--capacity", capacity)

    def find_downgrade():
        return next((event for event in list_events(cluster, "anna")
                     if event.get("plan_option") == "slow_access_link"), None)
    url = f"{cluster.url}/v1/titles/film/stream.ts?viewer=anna"
    with subprocess.Popen(["ffmpeg", "-v", "error", "-xerror", "-re", "-i", url, "-f", "null", "-"],
                          stdin=subprocess.DEVNULL) as player:
        try:
            downgrade = wait_until(find_downgrade)
            assert player.wait(timeout=120) == 0
        finally:
            player.kill()
    assert downgrade["reservation"]["rendition"] > 0
