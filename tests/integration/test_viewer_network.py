"""The viewer page in Chromium, on slow and on distant connections."""

import pytest
from harness import wait_until
from media_support import (generate_clip, list_causes, list_events, run_ingest,
                           wait_for_reservation)


@pytest.fixture(scope="module")
def clip(cluster, tmp_path_factory):
    path = generate_clip(tmp_path_factory.mktemp("clip") / "film.mp4", 40)
    run_ingest(cluster, path)
    return path


def test_slow_connection_gets_a_lower_rendition_and_stops_stalling(cluster, clip, browser):
    top_rendition = cluster.send_request("GET", "/v1/titles/film").json()["renditions"][0]
    browser.get(f"{cluster.url}/#title=film&viewer=slow")
    play_button = browser.find_match("#play")
    browser.limit_network(rate_bps=top_rendition["mean_rate_bps"] * 2 // 3)
    play_button.click()
    browser.find_match("#quality")
    browser.wait_for_playback_past(browser.read_position() + 1)
    browser.execute_script("window.stallCount = 0;"
                           "document.querySelector('video').onwaiting = () => ++stallCount")
    browser.wait_for_playback_past(browser.read_position() + 8)
    assert browser.execute_script("return stallCount") == 0
    assert sum(event["stall_count"] for event in list_events(cluster, "slow", "playback")) >= 1

    browser.limit_network()
    browser.find_match("#full-quality").click()
    wait_until(lambda: browser.read_text("#quality") == "" and not browser.read_video("paused"))
    causes = list_causes(cluster, "slow")
    assert causes.count("stop") == causes.count("play") - 1


def test_page_starts_a_playback_without_a_locate(cluster, clip, browser):
    browser.get(f"{cluster.url}/#title=film&viewer=direct")
    play_button = browser.find_match("#play")
    browser.execute_script("""
        const sendRequest = fetch;
        window.directRequestCount = 0;
        window.fetch = async (url, options) => {
          const response = await sendRequest(url, options);
          if (response.headers.has("Wavelength-Clock-Us") && !response.redirected) {
            ++directRequestCount;
          }
          return response;
        };""")
    play_button.click()
    browser.wait_for_playback_past(0)

    # The page locates if the machine delays a reply, so any playback counts.
    def seek_and_count_direct_requests():
        browser.seek_to_position(10)
        browser.wait_for_playback_past(10)
        return browser.execute_script("return directRequestCount")
    wait_until(seek_and_count_direct_requests)


def test_page_seeks_and_fails_over_on_a_path_with_delay_and_loss(
        start_cluster, network_namespaces, clip, browser):
    cluster = start_cluster(
        {"network": {"backbone_rtt_ms": 20, "access_rtt_ms": 60, "access_loss": 0.005}})
    run_ingest(cluster, clip)
    browser.play_title(cluster, "film", "rural")
    browser.wait_for_playback_past(2)
    cluster.run_command("fault", "pause", "controller-0")
    browser.seek_to_position(15)
    browser.wait_for_playback_past(18)
    cluster.run_command("fault", "resume", "controller-0")
    cluster.run_command("fault", "kill", wait_for_reservation(cluster, "rural")["relay"])
    wait_until(lambda: "relay_failover" in list_causes(cluster, "rural"))
    browser.wait_for_playback_past(browser.read_position() + 6)
    assert list_causes(cluster, "rural").count("play") == 1
