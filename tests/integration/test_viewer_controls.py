"""The viewer page's controls, in Chromium."""

import subprocess

import pytest
from harness import wait_until
from media_support import list_causes, run_ingest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

TONES_HZ = {"English": 440, "French": 1760}
# Returns the frequency with the most energy in the video's sound, or null during silence.
READ_TONE_SCRIPT = """
    if (!window.analyser) {
      const context = new AudioContext();
      window.analyser = new AnalyserNode(context, {smoothingTimeConstant: 0});
      context.createMediaElementSource(document.querySelector("video")).connect(analyser);
      analyser.connect(context.destination);
    }
    const levels = new Float32Array(analyser.frequencyBinCount);
    analyser.getFloatFrequencyData(levels);
    const peak = Math.max(...levels);
    return peak < -60 ? null : levels.indexOf(peak) * analyser.context.sampleRate / analyser.fftSize
"""


@pytest.fixture(scope="module", autouse=True)
def film(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("clip") / "film.mp4"
    subprocess.run(
        ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=320x180:r=25",
         *(word for tone in TONES_HZ.values() for word in ("-f", "lavfi", "-i", f"sine=f={tone}")),
         "-map", "0", "-map", "1", "-map", "2", "-metadata:s:a:0", "language=eng",
         "-metadata:s:a:1", "language=fra", "-t", "60.04",  # The last frame is a keyframe.
         "-preset", "ultrafast", path], check=True)
    path.with_suffix(".en.srt").write_text("1\n00:00:00,000 --> 00:01:00,000\nHello\n")
    run_ingest(cluster, path, "--name", "Amélie’s Ocean")
    return path


def wait_for_tone(browser, language):
    wait_until(
        lambda: abs((browser.execute_script(READ_TONE_SCRIPT) or 0) - TONES_HZ[language]) < 50)


def test_reload_and_back_keep_the_position(cluster, browser):
    browser.play_title(cluster, "film", "bookmark")
    browser.seek_to_position(21)
    browser.wait_for_playback_past(21)
    browser.refresh()
    browser.find_match("#play")
    assert 22 <= browser.read_position() < 40
    browser.find_match("#play").click()
    browser.wait_for_playback_past(23)

    browser.get(f"{cluster.url}/#")
    browser.find_match("#title-search input")
    browser.back()
    browser.find_match("#play")
    assert 24 <= browser.read_position() < 50

    browser.seek_to_position(60)
    browser.find_match("#play").click()
    browser.wait_for_text("#time", "0:00 /")
    browser.refresh()
    browser.wait_for_text("#time", "0:00 /")


def test_audio_language_changes_at_the_position_and_is_remembered(cluster, browser):
    browser.play_title(cluster, "film", "audio")
    wait_for_tone(browser, "English")
    browser.wait_for_playback_past(2)
    Select(browser.find_match("#audio")).select_by_visible_text("French")
    wait_for_tone(browser, "French")
    assert browser.read_position() >= 3
    assert list_causes(cluster, "audio").count("play") == 1
    browser.refresh()
    browser.find_match("#play").click()
    wait_for_tone(browser, "French")


def test_page_plays_although_the_browser_blocks_its_storage(cluster, browser):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """
        for (const name of ["localStorage", "sessionStorage"]) Object.defineProperty(window, name, {
          get() { throw new DOMException("Access is denied", "SecurityError"); }})"""})
    browser.play_title(cluster, "film", "blocked")
    browser.wait_for_playback_past(0)
    assert "play" in list_causes(cluster, "blocked")


def test_title_that_is_replaced_before_play_gets_its_duration_and_tracks(
        cluster, browser, film, tmp_path):
    run_ingest(cluster, film, "--title", "replaced")
    browser.get(f"{cluster.url}/#title=replaced")
    Select(browser.find_match("#audio")).select_by_visible_text("French")
    subprocess.run(["ffmpeg", "-v", "error", "-i", film, "-map", "0:0", "-map", "0:1", "-t", "30",
                    "-c", "copy", tmp_path / "replaced.mp4"], check=True)
    (tmp_path / "replaced.de.srt").write_text("1\n00:00:00,000 --> 00:00:30,000\nHallo\n")
    run_ingest(cluster, tmp_path / "replaced.mp4")
    browser.find_match("#play").click()
    browser.wait_for_text("#time", "/ 0:30")
    wait_for_tone(browser, "English")
    assert [option.text for option in Select(browser.find_match("#subtitles")).options] == [
        "Subtitles off", "German"]


def test_time_continues_after_a_drag_that_ends_at_its_start(cluster, browser):
    browser.play_title(cluster, "film", "drag")
    browser.wait_for_video_time(0.1)
    browser.find_match("#play").click()
    browser.seek_to_position(30)
    browser.wait_for_text("#time", "0:30 /")
    slider = browser.find_match("#seek")
    offset = round((slider.size["width"] - 16) * (30 / int(slider.get_attribute("max")) - 0.5))
    drag = ActionChains(browser).move_to_element_with_offset(slider, offset, 0)
    drag.click_and_hold().move_by_offset(100, 0).move_by_offset(-100, 0).release().perform()
    assert browser.read_position() == 30
    browser.find_match("#play").click()
    browser.wait_for_playback_past(31)


def test_seek_while_paused_shows_the_exact_target_and_stays_paused(cluster, browser):
    browser.play_title(cluster, "film", "paused")
    browser.wait_for_video_time(0.1)
    browser.find_match("#play").click()
    browser.seek_to_position(20)
    # Keyframes are at even seconds.
    for key, target in ((Keys.ARROW_RIGHT, 25), (Keys.ARROW_RIGHT, 30), (Keys.ARROW_LEFT, 25)):
        seek_count = list_causes(cluster, "paused").count("seek")
        browser.find_match("#seek").send_keys(key)
        wait_until(lambda: (causes := list_causes(cluster, "paused"))[-1] == "pause"
                   and causes.count("seek") > seek_count)
        wait_until(lambda: browser.read_video("readyState") >= 2)
        assert browser.read_position() == target
        assert browser.read_video("paused") and browser.read_text("#play") == "Play"
    assert browser.read_video("currentTime") == pytest.approx(1, abs=0.1)
    browser.find_match("#play").click()
    browser.wait_for_playback_past(26)


def test_back_leaves_full_screen(cluster, browser):
    browser.get(f"{cluster.url}/")
    browser.find_match("#title-search input").send_keys("amelie's")
    wait_until(lambda: browser.read_text("#title-search small") == "1 title")
    browser.find_match(".title-list a").click()
    browser.find_match("#fullscreen").click()
    wait_until(lambda: browser.execute_script("return document.fullscreenElement"))
    browser.execute_script("history.back()")
    wait_until(lambda: not browser.execute_script("return document.fullscreenElement"), 10)
    browser.find_match(".title-list a").click()
    browser.find_match("#play")


def test_message_covers_no_control_at_360_pixels(cluster, browser):
    browser.set_viewport_width(360)
    cluster.run_command("close", "region-0")
    try:
        browser.play_title(cluster, "film", "narrow")
        browser.wait_for_text("#message", "closed in your area")
    finally:
        cluster.run_command("close", "region-0", "--undo")
    message = browser.find_match("#message").rect
    assert message["y"] + message["height"] <= browser.find_match("#player .controls").rect["y"]
    assert browser.execute_script("return document.documentElement.scrollWidth") <= 360


def test_failed_subtitle_download_is_reported_and_can_be_retried(cluster, browser):
    browser.play_title(cluster, "film", "subtitles")
    browser.block_urls("*.vtt*")
    menu = Select(browser.find_match("#subtitles"))
    menu.select_by_visible_text("English")
    browser.wait_for_text("#message", "subtitles could not be loaded")
    assert menu.first_selected_option.text == "Subtitles off"
    browser.block_urls()
    menu.select_by_visible_text("English")
    wait_until(lambda: browser.read_video("textTracks[0]?.activeCues?.[0]?.text") == "Hello")


def test_title_whose_audio_starts_late_plays_from_its_first_picture(cluster, browser, tmp_path):
    subprocess.run(
        ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=red:s=160x90:d=3[a];"
         "color=blue:s=160x90:d=7[b];[a][b]concat", "-itsoffset", "5", "-f", "lavfi",
         "-i", "sine=d=5", tmp_path / "late.mp4"], check=True)
    run_ingest(cluster, tmp_path / "late.mp4")
    browser.get(f"{cluster.url}/#title=late")
    play_button = browser.find_match("#play")
    browser.execute_script("""
        const video = document.querySelector("video");
        video.addEventListener("playing", () => {
          const canvas = new OffscreenCanvas(1, 1).getContext("2d");
          canvas.drawImage(video, 0, 0, 1, 1);
          const [red, , blue] = canvas.getImageData(0, 0, 1, 1).data;
          window.firstPicture = {time: video.currentTime, isRed: red > blue};
        }, {once: true});""")
    play_button.click()
    first_picture = wait_until(lambda: browser.execute_script("return window.firstPicture"))
    assert first_picture["isRed"] and first_picture["time"] < 0.5
