"""The viewer page's links, saved choices, catalog and unusual clicks, in Chromium."""

import pytest
from harness import wait_until
from media_support import generate_clip, list_causes, run_ingest
from selenium.webdriver import Keys
from selenium.webdriver.support.select import Select

# Delays the page's view of each play's reply until finishPlay() is called.
HOLD_PLAY_SCRIPT = """
    const sendRequest = fetch;
    const released = new Promise((resolve) => (window.finishPlay = resolve));
    window.fetch = async (url, options) => {
      const response = await sendRequest(url, options);
      if (url.includes("v1/streams?")) await released;
      options.signal.throwIfAborted();
      return response;
    };
"""


@pytest.fixture(scope="module", autouse=True)
def film(cluster, tmp_path_factory):
    path = generate_clip(tmp_path_factory.mktemp("clip") / "film.mp4", 40)
    path.with_suffix(".en.srt").write_text("1\n00:00:00,000 --> 00:00:40,000\nHello\n")
    run_ingest(cluster, path)


def find_center(browser, selector):
    return browser.execute_script("""
        arguments[0].scrollIntoView();
        const {x, y, width, height} = arguments[0].getBoundingClientRect();
        return [x + width / 2, y + height / 2]""", browser.find_match(selector))


def test_wrong_region_affects_only_its_own_link(cluster, browser):
    browser.play_title(cluster, "film&region=nowhere", "region")
    browser.wait_for_text("#message", "not offered in your area")
    browser.get(f"{cluster.url}/#")
    browser.find_match(".title-list a[href='#title=film']").click()
    browser.find_match("#play").click()
    browser.wait_for_playback_past(0)


def test_double_click_on_play_plays(cluster, browser):
    browser.get(f"{cluster.url}/#title=film&viewer=double")
    point = find_center(browser, "#play")
    for click_count in (1, 2):
        browser.click_point(point, click_count)
    browser.wait_for_playback_past(0)


def test_cancel_before_the_reply_releases_the_stream(cluster, browser):
    browser.get(f"{cluster.url}/#title=film&viewer=cancel")
    play_button = browser.find_match("#play")
    browser.execute_script(HOLD_PLAY_SCRIPT)
    play_button.click()
    wait_until(lambda: "play" in list_causes(cluster, "cancel"))
    play_button.send_keys(Keys.ENTER)
    browser.execute_script("finishPlay()")
    wait_until(lambda: {"stop", "vanish"} & set(list_causes(cluster, "cancel")))
    assert "stop" in list_causes(cluster, "cancel")


def test_failed_subtitle_download_keeps_the_saved_choice(cluster, browser):
    browser.get(f"{cluster.url}/#title=film&viewer=choice")
    Select(browser.find_match("#subtitles")).select_by_visible_text("English")
    wait_until(lambda: '"subtitles":"en' in str(browser.execute_script("return {...localStorage}")))
    browser.block_urls("*.vtt*")
    browser.refresh()
    browser.wait_for_text("#message", "subtitles could not be loaded")
    browser.block_urls()
    browser.refresh()
    assert Select(browser.find_match("#subtitles")).first_selected_option.text == "English"


def test_new_tab_at_the_shown_address_offers_the_position(cluster, browser):
    browser.get(f"{cluster.url}/#title=film&viewer=tab")
    browser.seek_to_position(21)
    browser.wait_for_text("#time", "0:21 /")
    address = browser.current_url
    assert "viewer" not in address
    browser.switch_to.new_window("tab")
    browser.get(address)
    browser.wait_for_text("#time", "0:21 /")


def test_right_button_on_the_seek_bar_does_not_stop_the_time(cluster, browser):
    browser.play_title(cluster, "film", "right")
    browser.wait_for_playback_past(0)
    browser.send_mouse_event(
        "mousePressed", find_center(browser, "#seek"), button="right", clickCount=1)
    browser.wait_for_playback_past(browser.read_position() + 1)


def test_catalog_keeps_the_focus_and_the_scroll_position(start_cluster, browser):
    cluster = start_cluster({"catalog": {"title_count": 150, "duration_s": 10}})
    browser.get(cluster.url)
    browser.find_match("#title-search button").send_keys(Keys.ENTER)
    first_new_title = browser.find_match(".title-list a:nth-child(49)")
    assert browser.switch_to.active_element == first_new_title

    point = find_center(browser, ".title-list a:nth-child(49)")
    scroll_y = browser.execute_script("return scrollY")
    assert scroll_y > 0
    browser.click_point(point)
    browser.find_match("#play")
    browser.back()
    browser.find_match(".title-list a")
    wait_until(lambda: browser.execute_script("return scrollY") == scroll_y)
