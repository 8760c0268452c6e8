"""The viewer page in a browser without Media Source Extensions."""

import pytest
from harness import wait_until
from media_support import (generate_clip, list_causes, list_events, run_ingest,
                           wait_for_reservation)


@pytest.fixture(scope="module", autouse=True)
def film(cluster, tmp_path_factory):
    run_ingest(cluster, generate_clip(tmp_path_factory.mktemp("clip") / "film.mp4", 50))


def start_playback(cluster, browser, viewer):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                            {"source": "delete window.MediaSource"})
    browser.play_title(cluster, "film", viewer)
    browser.wait_for_playback_past(0)
    assert browser.read_video("src").endswith(".m3u8")


def test_page_plays_seeks_pauses_reports_and_releases(cluster, browser):
    start_playback(cluster, browser, "native")
    browser.seek_to_position(21)
    browser.wait_for_playback_past(21)
    browser.find_match("#play").click()
    wait_until(lambda: browser.read_video("paused") and browser.read_text("#play") == "Play")
    assert wait_until(lambda: list_events(cluster, "native", "playback"))[0]["startup_s"] > 0
    browser.get(f"{cluster.url}/#")
    wait_until(lambda: list_causes(cluster, "native")[-1] == "stop")


def test_page_continues_after_its_relay_crashes_and_stops_at_a_takedown(cluster, browser):
    start_playback(cluster, browser, "crash")
    relay = wait_for_reservation(cluster, "crash")["relay"]
    cluster.run_command("fault", "kill", relay)
    try:
        browser.wait_for_playback_past(browser.read_video("buffered.end(0)") + 1)
    finally:
        cluster.run_command("fault", "restart", relay)
    plays = [event for event in list_events(cluster, "crash") if event["cause"] == "play"]
    cluster.send_request("POST", f"/v1/streams/{plays[-1]['stream']}/takedown", as_operator=True)
    browser.wait_for_text("#message", "The broadcaster has ended this stream")


def test_page_continues_after_the_video_element_has_failed_and_paused(cluster, browser):
    start_playback(cluster, browser, "failed")
    # Chromium does this if a relay crashes within a response.
    browser.execute_script("""
        const video = document.querySelector("video");
        Object.defineProperty(video, "error", {value: {message: "failed"}, configurable: true});
        video.addEventListener("emptied", () => delete video.error, {once: true});
        video.pause();
        video.dispatchEvent(new Event("error"));""")
    wait_until(lambda: list_causes(cluster, "failed").count("play") == 2)
    browser.wait_for_playback_past(browser.read_position() + 1)
