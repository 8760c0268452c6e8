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


def open_title_with_relay_list(cluster, browser, viewer):
    """Returns the play button."""
    browser.get(f"{cluster.url}/#title=film&viewer={viewer}")
    wait_until(lambda: browser.execute_script(
        "return performance.getEntriesByType('resource').some(e => e.name.includes('/relays'))"))
    return browser.find_match("#play")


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


def test_play_seek_and_failover_make_no_stream_call_to_a_controller(cluster, clip, browser):
    play_button = open_title_with_relay_list(cluster, browser, "relayed")
    browser.execute_script("""
        const sendRequest = fetch;
        window.calls = [];
        window.fetch = async (url, options) => {
          const call = {url, method: options.method ?? "GET"};
          if (url.includes("/v1/streams")) calls.push(call);
          const response = await sendRequest(url, options);
          call.hasMedia = response.headers.has("Content-Location");
          return response;
        };""")
    play_button.click()
    browser.wait_for_playback_past(0)
    browser.seek_to_position(10)
    browser.wait_for_playback_past(10)
    reservation = wait_for_reservation(cluster, "relayed")
    cluster.run_command("fault", "kill", reservation["relay"])
    try:
        wait_until(lambda: "relay_failover" in list_causes(cluster, "relayed"))
        buffered_end = browser.read_video("buffered.end(0)")
        wait_until(lambda: browser.read_video("buffered.end(0)") > buffered_end + 1)
    finally:
        cluster.run_command("fault", "restart", reservation["relay"])

    calls = browser.execute_script("return calls")
    controller_urls = tuple(cluster.send_request("GET", "/v1/controllers").json()["urls"])
    assert [call for call in calls if call["url"].startswith(controller_urls)] == []
    assert calls[0]["method"] == "POST" and calls[0]["hasMedia"]
    failover = next(call for call in calls if "failed_relay" in call["url"])
    assert failover["url"].startswith(cluster.get_node(reservation["backup_relay"])["url"])
    assert failover["hasMedia"]


def test_page_repeats_a_shed_play_after_retry_after_and_falls_back_to_a_controller(
        cluster, clip, browser):
    play_button = open_title_with_relay_list(cluster, browser, "shed")
    browser.execute_script("""
        const sendRequest = fetch;
        window.plays = [];
        window.fetch = async (url, options) => {
          if (!url.includes("/v1/streams?")) return sendRequest(url, options);
          plays.push({origin: new URL(url).origin, time: performance.now()});
          if (url.startsWith(location.origin)) return sendRequest(url, options);
          const reason = plays.length === 1 ? "overloaded" : "not_leader";
          return Response.json({reason}, {status: 503, headers: {"Retry-After": "1"}});
        };""")
    play_button.click()
    browser.wait_for_playback_past(0)
    plays = browser.execute_script("return plays")
    origins = [play["origin"] for play in plays]
    assert origins[0] == origins[1] != origins[2] and origins[3:] == [cluster.url]
    assert plays[1]["time"] - plays[0]["time"] >= 999


def test_page_calls_a_fallback_relay_before_a_controller(cluster, clip, browser):
    urls = [cluster.get_node(name)["url"] for name in ("relay-0", "relay-1")]
    browser.get(f"{cluster.url}/#viewer=guest")
    browser.execute_script("""
        const [regionUrl, fallbackUrl] = arguments;
        const sendRequest = fetch;
        window.origins = [];
        window.fetch = async (url, options) => {
          if (url.includes("/v1/relays")) {
            window.hasRelayList = true;
            return Response.json(
              {relays: [{url: regionUrl}], fallback_relays: [{url: fallbackUrl}]});
          }
          if (!url.includes("/v1/streams?")) return sendRequest(url, options);
          origins.push(new URL(url).origin);
          if (url.startsWith(regionUrl)) throw new TypeError("Failed to fetch");
          return sendRequest(url, options);
        };
        location.hash = "title=film";""", *urls)
    wait_until(lambda: browser.execute_script("return window.hasRelayList"))
    browser.find_match("#play").click()
    browser.wait_for_playback_past(0)
    assert browser.execute_script("return origins")[:2] == urls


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
