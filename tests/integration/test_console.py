"""The console's sign-in, commands and error handling, in Chromium."""

from api_support import admit_stream, get_reason, get_status
from harness import wait_until
from monitoring_support import list_alert_summaries, scrape_metrics, sum_samples
from selenium.webdriver.common.by import By


def click_command(browser, summary):
    browser.find_match(f"button[aria-label='{summary}']").click()


def list_settings(cluster):
    return [setting["name"] for setting in get_status(cluster)["settings"]]


def test_sign_in_recovers_from_a_non_ascii_token_and_works_on_titles(cluster, browser):
    browser.get(f"{cluster.url}/console")
    browser.find_match("#token").send_keys("pass€word\n")
    browser.wait_for_text("#error", "ASCII")
    browser.refresh()
    browser.find_match("#token")
    browser.find_element(By.LINK_TEXT, "Titles").click()
    browser.find_match("#token").send_keys("wrong\n")
    browser.wait_for_text("#error", "refused")
    browser.find_match("#token").clear()
    browser.find_match("#token").send_keys(cluster.operator_token + "\n")
    browser.find_match(".title-list a")
    assert browser.read_text("#sign-in") == browser.read_text("#error") == ""


def test_drain_and_undo(cluster, browser):
    browser.open_console(cluster, "view=resource&name=relay-1/egress")
    click_command(browser, "Drain relay-1")
    browser.wait_for_text("#resource-summary", "draining")
    assert list_settings(cluster) == ["drain relay-1"]
    browser.wait_for_text("#command-result", "recorded")
    browser.find_element(By.LINK_TEXT, "Overview").click()
    browser.wait_for_text("#setting-rows", "0 streams left")
    browser.find_match("#setting-rows button").click()
    wait_until(lambda: list_settings(cluster) == [])


def test_takedown_of_a_stream_and_a_title_needs_confirmation(cluster, browser):
    # The page loads first, because a stream without a connection is released after 9 s.
    browser.open_console(cluster, "view=events")
    browser.find_match("#event-rows td")
    stream_id = admit_stream(cluster, title="title-7")["id"]
    browser.open_console(cluster, f"view=events&stream={stream_id[:16]}")
    click_command(browser, f"End stream {stream_id[:16]}")
    browser.switch_to.alert.accept()
    browser.wait_for_text("#command-result", "recorded")
    heartbeat = cluster.send_request("POST", f"/v1/streams/{stream_id}/heartbeat")
    assert get_reason(heartbeat) == (410, "stream_taken_down")

    browser.open_console(cluster, "view=title&title=title-7")
    click_command(browser, "Take down title-7")
    browser.switch_to.alert.dismiss()
    assert browser.read_text("#command-result") == ""
    click_command(browser, "Take down title-7")
    browser.switch_to.alert.accept()
    wait_until(lambda: list_settings(cluster) == ["takedown title-7"])
    # The reply comes after the setting. On the next view, its notice could cover the button.
    browser.wait_for_text("#command-result", "recorded")
    browser.find_element(By.LINK_TEXT, "Overview").click()
    click_command(browser, "Undo takedown of title-7")
    wait_until(lambda: list_settings(cluster) == [])


def test_failed_request_leaves_nothing_of_the_previous_item(cluster, browser):
    for view, valid_name, old_text in (("view=title&title=", "title-1", "origin-"),
                                       ("view=resource&name=", "relay-0/egress", "failover")):
        browser.open_console(cluster, view + valid_name)
        browser.wait_for_text("#views", old_text)
        browser.open_console(cluster, view + "missing")
        browser.wait_for_text("#error", "missing")
        assert old_text not in browser.read_text("#views")


def test_views_fit_360_pixels(cluster, browser):
    browser.set_viewport_width(360)
    for fragment, selector in (("view=overview", "#resource-rows a"),
                               ("view=resource&name=relay-0/egress", "#resource-summary"),
                               ("view=events", "#event-rows td"),
                               ("view=title&title=title-1", "#schedule canvas")):
        browser.open_console(cluster, fragment)
        browser.find_match(selector)
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 360


def test_stalls_and_disk_space_have_metrics_and_alerts(cluster, browser):
    assert list_alert_summaries(cluster, "WavelengthViewersStalling") == []
    stream_id = admit_stream(cluster, viewer="stalled")["id"]
    report = {"stall_count": 2, "stall_s": 1.5}
    cluster.send_request("POST", f"/v1/streams/{stream_id}/heartbeat", report)
    browser.open_console(cluster)
    browser.wait_for_text("#problems", "stalls in the last 60 s; affects 1 viewer: stalled")
    samples = scrape_metrics(cluster)
    assert sum_samples(samples, "viewer_stalls_total", "controller-0") == 2
    assert sum_samples(samples, "viewer_stall_seconds_total", "controller-0") == 1.5
    assert list_alert_summaries(cluster, "WavelengthViewersStalling") == [
        "1 viewers reported stalls in the last minute"]

    for name in ("controller-0", "store-0", "origin-0"):
        assert 0 < sum_samples(samples, "disk_available_bytes", name) <= sum_samples(
            samples, "disk_size_bytes", name)
    disks = {series: 0 if "available" in series else value for series, value in samples.items()
             if "wavelength_disk" in series and "store-1" in series}
    assert list_alert_summaries(cluster, "WavelengthDiskAlmostFull", disks) == [
        "store-1 has 0% of its disk free"]
