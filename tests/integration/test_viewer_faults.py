"""The viewer page in Chromium, while controllers, the network or the capacity fail."""

import pytest
from api_support import get_status
from harness import send_request, wait_until
from media_support import (generate_clip, list_causes, list_events, run_ingest, set_egress_caps,
                           wait_for_reservation)

CONTROLLERS = ("controller-0", "controller-1")


@pytest.fixture(scope="module", autouse=True)
def film(cluster, tmp_path_factory):
    run_ingest(cluster, generate_clip(tmp_path_factory.mktemp("clip") / "film.mp4", 60))


def start_playback(cluster, browser, viewer):
    browser.play_title(cluster, "film", viewer)
    browser.wait_for_video_time(0.5)


def wait_for_controllers(cluster):
    wait_until(lambda: all(get_health(cluster.get_node(name)["url"]) for name in CONTROLLERS))


def get_health(url):
    try:
        return send_request("GET", url + "/healthz").status == 200
    except OSError:
        return False


@pytest.mark.parametrize("fault, recovery", [("kill", "restart"), ("pause", "resume")])
def test_seek_continues_on_the_other_controller(cluster, browser, fault, recovery):
    leader = get_status(cluster)["shards"][0]["leader"]
    cluster.url = cluster.get_node(leader)["url"]
    start_playback(cluster, browser, fault)
    cluster.run_command("fault", fault, leader)
    try:
        browser.seek_to_position(41)
        browser.wait_for_playback_past(41)
    finally:
        cluster.run_command("fault", recovery, leader)
        wait_for_controllers(cluster)
    assert wait_until(lambda: list_causes(cluster, fault)).count("play") == 1


def test_page_reports_hung_controllers_and_then_completes_the_seek(cluster, browser):
    start_playback(cluster, browser, "hung")
    for name in CONTROLLERS:
        cluster.run_command("fault", "pause", name)
    try:
        browser.seek_to_position(41)
        browser.wait_for_text("#message", "Still trying")
    finally:
        for name in CONTROLLERS:
            cluster.run_command("fault", "resume", name)
    browser.wait_for_playback_past(41)
    wait_for_controllers(cluster)


def test_offline_seek_keeps_its_target_also_if_the_stream_is_released(cluster, browser):
    start_playback(cluster, browser, "offline")
    for target, wait_offline in (
            (21, lambda: browser.wait_for_text("#message", "offline")),
            (41, lambda: wait_until(lambda: "vanish" in list_causes(cluster, "offline")))):
        browser.limit_network(offline=True)
        browser.seek_to_position(target)
        wait_offline()
        assert browser.read_position() == target
        browser.limit_network()
        browser.wait_for_playback_past(target)


def test_seek_of_a_suspended_stream_completes_when_capacity_returns(cluster, browser):
    start_playback(cluster, browser, "suspended")
    relay = wait_for_reservation(cluster, "suspended")["relay"]
    # The stream's relay is capped last, so that the stream cannot move.
    for name in sorted(("relay-0", "relay-1", "relay-2"), key=lambda name: name == relay):
        cluster.run_command("cap", f"{name}/egress", "1kb/s")
    try:
        wait_until(lambda: wait_for_reservation(cluster, "suspended")["state"] == "suspended")
        browser.seek_to_position(41)
        browser.wait_for_text("#message", "lost capacity")
        assert browser.read_position() == 41
    finally:
        set_egress_caps(cluster, "DELETE")
    browser.wait_for_playback_past(41)
    assert list_causes(cluster, "suspended").count("play") == 1


def test_takedown_stops_the_video_and_starts_no_new_stream(cluster, browser):
    start_playback(cluster, browser, "ended")
    stream = list_events(cluster, "ended")[0]["stream"]
    cluster.send_request("POST", f"/v1/streams/{stream}/takedown", as_operator=True)
    browser.wait_for_text("#message", "The broadcaster has ended this stream")
    assert browser.read_video("paused") and browser.read_text("#play") == "Play"
    assert list_causes(cluster, "ended").count("play") == 1
