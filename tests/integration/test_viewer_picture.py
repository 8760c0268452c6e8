"""The viewer page's picture, time and subtitles agree, at any frame rate and keyframe interval."""

import subprocess

import pytest
from harness import wait_until
from media_support import list_causes, run_ingest
from selenium.webdriver.support.select import Select

BIT_COUNT = 8
# Each frame shows its whole second in binary, as vertical bars.
CLOCK_FILTER = f"format=gray,geq=lum='255*mod(floor(T/pow(2,floor(X*{BIT_COUNT}/W))),2)'"
# The second on the picture, or null if none is shown.
READ_PICTURE_SCRIPT = f"""
    const video = document.querySelector("video");
    const canvas = new OffscreenCanvas({8 * BIT_COUNT}, 1).getContext("2d");
    canvas.drawImage(video, 0, 0, {8 * BIT_COUNT}, 1);
    let second = 0;
    for (let bit = 0; bit < {BIT_COUNT}; ++bit) {{
      if (canvas.getImageData(8 * bit + 4, 0, 1, 1).data[0] > 128) second += 2 ** bit;
    }}
    const isVisible = video.readyState >= 2 && video.checkVisibility({{opacityProperty: true}});
    return isVisible && !video.seeking ? second : null;
"""
# Records where each locate asks the relay to continue, and each picture that is shown.
RECORD_LOCATES_SCRIPT = f"""
    const sendRequest = fetch;
    Object.assign(window, {{locates: [], pictures: new Set()}});
    window.fetch = (url, options) => {{
      const seconds = new URL(url).searchParams.get("playout_us") / 1e6;
      if (seconds) locates.push({{seconds, offset: parseInt(options.headers.Range.slice(6))}});
      return sendRequest(url, options);
    }};
    setInterval(() => pictures.add((() => {{ {READ_PICTURE_SCRIPT} }})()), 20);
"""
SUBTITLES = "".join(f"{index + 1}\n00:00:{10 * index:02},000 --> 00:00:{10 * index + 9:02},999\n"
                    f"Line {index}\n\n" for index in range(6))


def ingest_clock(cluster, path, rate, *ffmpeg_options, filters="", options=(), has_audio=True):
    audio = ["-f", "lavfi", "-i", "sine"] if has_audio else []
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i",
                    f"color=s=128x72:r={rate},{filters}{CLOCK_FILTER},format=yuv420p", *audio,
                    "-t", "60", "-fps_mode", "vfr", *ffmpeg_options, path], check=True)
    path.with_suffix(".en.srt").write_text(SUBTITLES)
    run_ingest(cluster, *options, path, "--title", path.stem)


@pytest.fixture(scope="module")
def film(cluster, tmp_path_factory):
    ingest_clock(cluster, tmp_path_factory.mktemp("clip") / "film.mp4", 25)


def list_drawn_lines(browser):
    """The subtitles in the video's own shadow tree, which can differ from its activeCues."""
    def list_texts(node):
        children = node.get("children", []) + node.get("shadowRoots", [])
        return [node["nodeValue"]] + [text for child in children for text in list_texts(child)]
    root = browser.execute_cdp_cmd("DOM.getDocument", {"depth": -1, "pierce": True})["root"]
    return [text for text in list_texts(root) if text.startswith("Line ")]


def wait_for_picture(browser, second):
    wait_until(lambda: browser.execute_script(READ_PICTURE_SCRIPT) == second)


def start_paused(cluster, browser, title_id, viewer):
    browser.play_title(cluster, title_id, viewer)
    Select(browser.find_match("#subtitles")).select_by_visible_text("English")
    wait_until(lambda: list_drawn_lines(browser) and not browser.read_video("paused"))
    browser.find_match("#play").click()


def test_only_the_current_subtitle_line_is_drawn(cluster, film, browser):
    start_paused(cluster, browser, "film", "lines")
    for target in (20, 45, 12):  # Even seconds are keyframes.
        browser.seek_to_position(target)
        wait_for_picture(browser, target)
        wait_until(lambda: list_drawn_lines(browser) == [f"Line {target // 10}"])
    browser.seek_to_position(29)
    browser.find_match("#play").click()
    wait_until(lambda: list_drawn_lines(browser) == ["Line 3"])
    Select(browser.find_match("#subtitles")).select_by_visible_text("Subtitles off")
    wait_until(lambda: list_drawn_lines(browser) == [])


def test_subtitle_line_leaves_with_its_title(cluster, film, browser):
    start_paused(cluster, browser, "film", "leave")
    browser.get(f"{cluster.url}/#title=title-0")
    browser.wait_for_text("#message", "no picture")
    wait_until(lambda: list_drawn_lines(browser) == [])


def test_seek_far_past_a_keyframe_does_not_wait_for_the_relays_clock(cluster, browser, tmp_path):
    ingest_clock(cluster, tmp_path / "long.mp4", 25, "-g", "290", "-sc_threshold", "0",
                 "-vf", "noise=alls=30:allf=t", "-b:v", "1M", options=["--ladder"])
    start_paused(cluster, browser, "long", "long")
    browser.execute_script(RECORD_LOCATES_SCRIPT)
    browser.seek_to_position(23)  # The keyframes are at 11.6 s and 23.2 s.
    wait_for_picture(browser, 23)
    keyframes = cluster.send_request("GET", "/v1/titles/long/schedule").json()["keyframes"]
    interval_size = keyframes[2][1] - keyframes[1][1]
    assert [locate for locate in browser.execute_script("return locates")
            if locate["seconds"] >= 23 and locate["offset"] < 0.8 * interval_size]
    assert 11 not in browser.execute_script("return [...pictures]")
    browser.find_match("#play").click()
    browser.wait_for_playback_past(24)


@pytest.mark.parametrize("name, rate, filters, options", [
    ("slow", 1, "", []),
    ("slow-ladder", 1, "", ["--ladder"]),
    ("variable", 25, "select='not(between(t,20.01,29.99))',", [])])
def test_time_and_subtitles_match_the_picture(
        cluster, browser, tmp_path, name, rate, filters, options):
    ingest_clock(cluster, tmp_path / f"{name}.mp4", rate, "-g", "5", filters=filters,
                 options=options)
    start_paused(cluster, browser, name, name)
    for target in (39, 30, 19, 0):
        browser.seek_to_position(target)
        wait_for_picture(browser, target)
        wait_until(lambda: list_drawn_lines(browser) == [f"Line {target // 10}"])
        assert browser.read_position() == target


def test_picture_is_that_of_a_seeks_target_after_the_frame_rate_has_changed(
        cluster, browser, tmp_path):
    """The keyframes after 20 s are presented 0.96 s after their DTS, and the first 0.08 s."""
    ingest_clock(cluster, tmp_path / "change.mp4", 25, filters="select='lt(t,20)+not(mod(n,12))',")
    start_paused(cluster, browser, "change", "change")
    for target in (36, 48):
        browser.execute_script("document.querySelector('#seek').step = 'any'")
        browser.seek_to_position(target + 0.6)
        wait_until(lambda: browser.read_position() == target)
        wait_for_picture(browser, target)


@pytest.mark.parametrize("has_audio", [True, False])
def test_slides_play_to_their_end(cluster, browser, tmp_path, has_audio):
    name = f"slides-{has_audio}".lower()
    ingest_clock(cluster, tmp_path / f"{name}.mp4", "1/5", "-g", "1", has_audio=has_audio,
                 options=["--ladder"])  # An encode would repeat the frames.
    start_paused(cluster, browser, name, name)
    for target in (32, 57):
        browser.seek_to_position(target)
        wait_for_picture(browser, target - target % 5)
    browser.seek_to_position(43)
    browser.find_match("#play").click()
    browser.wait_for_playback_past(50)
    wait_until(lambda: "stop" in list_causes(cluster, name))
    assert browser.read_text("#message") == ""


def test_frames_that_are_seconds_apart_are_requested_ahead(cluster, browser, tmp_path):
    ingest_clock(cluster, tmp_path / "sparse.mp4", "1/10", "-g", "1", options=["--ladder"])
    browser.play_title(cluster, "sparse", "sparse")
    # At the pace of the relay's clock, these frames would arrive after the timeout of a wait.
    wait_until(lambda: browser.read_video("buffered.length") and browser.read_video(
        "buffered.end(0)") - browser.read_video("buffered.start(0)") >= 40)
    browser.wait_for_playback_past(1)


@pytest.mark.parametrize("name, options", [("timed", []), pytest.param(
    "timed-ladder", ["--ladder"], marks=pytest.mark.xfail(
        reason="Chromium sometimes presents frames that are seconds apart early"))])
def test_slides_are_presented_at_their_times(cluster, browser, tmp_path, name, options):
    ingest_clock(cluster, tmp_path / f"{name}.mp4", "1/3", "-g", "3", options=options)
    browser.play_title(cluster, name, name)
    browser.wait_for_playback_past(0)
    browser.execute_script("""
        const video = document.querySelector("video");
        window.leads = [];
        video.requestVideoFrameCallback(function recordLead(_, {mediaTime}) {
          leads.push(mediaTime - video.currentTime);
          video.requestVideoFrameCallback(recordLead);
        });""")
    browser.wait_for_playback_past(12)
    assert max(browser.execute_script("return leads")) < 0.5
