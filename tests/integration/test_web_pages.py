"""The viewer page and the operator console, in Chromium."""

import pytest
from harness import wait_until
from media_support import (force_downgrade, generate_clip, list_causes, list_events, run_ingest,
                           wait_for_reservation)
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

MARKUP_NAME = "<b>Harbour</b> & <script>sea</script>"
SUBTITLES = "1\n00:00:00,000 --> 00:00:15,000\nEarly\n\n2\n00:00:20,000 --> 00:00:30,000\nLate\n"


@pytest.fixture(scope="module")
def clip(cluster, tmp_path_factory):
    path = generate_clip(tmp_path_factory.mktemp("clip") / "film.mp4", 30)
    path.with_suffix(".en.srt").write_text(SUBTITLES)
    run_ingest(cluster, path, "--name", MARKUP_NAME)
    return path


def test_viewer_searches_plays_pauses_and_seeks_with_subtitles(cluster, clip, browser):
    browser.get(f"{cluster.url}/#viewer=controls")
    browser.find_match("#title-search input").send_keys("harbour")
    wait_until(lambda: browser.find_match("#title-search small").text == "1 title")
    assert browser.find_match(".title-list strong").text == MARKUP_NAME
    browser.find_match(".title-list a").click()
    browser.find_match("#play").click()
    Select(browser.find_match("#subtitles")).select_by_visible_text("English")
    browser.wait_for_video_time(1)
    assert browser.read_video("textTracks[0].activeCues[0].text") == "Early"

    browser.find_match("#play").click()
    wait_until(lambda: "pause" in list_causes(cluster, "controls"))
    assert browser.read_video("paused")
    buffered_end = browser.read_video("buffered.end(0)")
    browser.find_match("#play").click()
    browser.wait_for_video_time(buffered_end + 0.5)

    browser.execute_script("arguments[0].value = 26; arguments[0].onchange()",
                           browser.find_match("#seek"))
    browser.wait_for_text("#time", "0:27 /")
    assert browser.read_video("textTracks[0].activeCues[0].text") == "Late"
    wait_until(lambda: "stop" in list_causes(cluster, "controls"))
    assert list_causes(cluster, "controls").count("play") == 1


def test_viewer_continues_across_relay_kill_and_downgrade(start_cluster, clip, browser):
    cluster = start_cluster()
    run_ingest(cluster, clip)
    browser.play_title(cluster, "film", "faults")
    browser.wait_for_video_time(4)
    cluster.run_command("fault", "kill", wait_for_reservation(cluster, "faults")["relay"])
    wait_until(lambda: "relay_failover" in list_causes(cluster, "faults"))
    browser.wait_for_video_time(8)
    force_downgrade(cluster, "faults", "film")
    browser.find_match("#quality")
    browser.wait_for_video_time(browser.read_video("buffered.end(0)") + 1)
    assert browser.read_video("buffered.length") == 1
    assert list_causes(cluster, "faults").count("play") == 1
    assert sum(event["stall_count"] for event in list_events(cluster, "faults", "playback")) == 0


def test_viewer_sees_refusal_and_queue_countdown(start_cluster, clip, browser):
    cluster = start_cluster({"topology": {"relay_count": 1, "relay_egress": "6 Mb/s"}})
    run_ingest(cluster, clip)
    cluster.send_request("PUT", "/v1/settings/close/region-0", as_operator=True)
    browser.play_title(cluster, "film", "queued")
    browser.wait_for_text("#message", "closed in your area")
    cluster.send_request("DELETE", "/v1/settings/close/region-0", as_operator=True)

    request = {"title": "film", "buffer_bytes": 8 << 20, "max_wait_s": 120}
    replies = []
    while not replies or replies[-1].status == 201:
        replies.append(cluster.send_request("POST", "/v1/streams", request))
    browser.find_match("#play").click()
    browser.wait_for_text("#message", "The wait is at most")
    assert "for an answer" in browser.read_text("#message")
    for reply in replies:
        cluster.send_request("DELETE", reply.headers["Location"])
    browser.wait_for_video_time(0.5)

    browser.get(f"{cluster.url}/console#token={cluster.operator_token}")
    browser.wait_for_text("#refusal-rows", "region closed")


def test_console_shows_resources_titles_and_viewer_history(cluster, clip, browser):
    browser.play_title(cluster, "film", "history")
    wait_until(lambda: list_events(cluster, "history", "playback"))
    browser.get(f"{cluster.url}/console")
    browser.find_match("#token").send_keys(cluster.operator_token + "\n")
    browser.find_match(".cells a[title^='relay-1/egress']").click()
    browser.wait_for_text("#resource-summary", "kept for failover")
    browser.find_match("#forecast canvas")

    browser.find_element(By.LINK_TEXT, "Events and viewers").click()
    browser.find_match("[name=viewer]").send_keys("history\n")
    browser.wait_for_text("#event-rows", "startup")
    assert "egress" not in browser.find_match("#event-rows").text

    browser.find_element(By.LINK_TEXT, "film").click()
    browser.wait_for_text("#title-name", MARKUP_NAME)
    browser.wait_for_text("#curves", "Rendition 3")
    browser.find_match("#schedule canvas")
