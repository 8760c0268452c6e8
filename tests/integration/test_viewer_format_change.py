"""The viewer page's player loses no frame where a rendition switch changes the video's format."""

import base64
import subprocess

import pytest
from harness import wait_until
from push_player_support import PUSH_BYTES_SCRIPT

FRAME_COUNT = 30
VIDEO_PID = 0x21
# Pushes arguments[0] in chunks of arguments[1] bytes. Records "I" for each initialization segment
# of the video, "K" for each keyframe, and "." for each other frame.
PUSH_SCRIPT = """
    const [text, chunkSize, done] = arguments;
    const appendBuffer = SourceBuffer.prototype.appendBuffer;
    Object.assign(window, {appended: "", pushedVideo: document.createElement("video")});
    SourceBuffer.prototype.appendBuffer = function (data) {
      const boxes = String.fromCharCode(...new Uint8Array(data).subarray(0, 2000));
      const run = boxes.indexOf("trun");
      if (boxes.includes("ftyp")) appended += "I";
      else for (let index = 0; index < boxes.charCodeAt(run + 11); ++index)
        appended += boxes.charCodeAt(run + 25 + 16 * index) & 1 ? "." : "K";
      return appendBuffer.call(this, data);
    };
""" + PUSH_BYTES_SCRIPT


def encode_part(size, profile, frame_count, first_frame_index):
    return subprocess.run(
        ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", f"testsrc2=s={size}:r=15", "-frames:v",
         str(frame_count), "-c:v", "libx264", "-profile:v", profile, "-bf", "0", "-sc_threshold",
         "0", "-output_ts_offset", str(1 + first_frame_index / 15), "-f", "mpegts",
         "-mpegts_start_pid", str(VIDEO_PID), "-"],
        stdout=subprocess.PIPE, check=True).stdout


@pytest.mark.parametrize("first_count, packet_count", [(14, 10), (15, 10), (15, 10_000)])
def test_frames_precede_the_next_formats_initialization(cluster, browser, first_count,
                                                        packet_count):
    second_count = FRAME_COUNT - first_count
    data = (encode_part("192x108", "baseline", first_count, 0)
            + encode_part("256x144", "high", second_count, first_count))
    browser.get(cluster.url)
    browser.execute_async_script(PUSH_SCRIPT, base64.b64encode(data).decode(), 188 * packet_count)
    wait_until(lambda: browser.execute_script("return Number.isFinite(pushedVideo.duration)"))
    assert browser.execute_script("return appended") == "".join(
        "IK" + "." * (count - 1) for count in (first_count, second_count))
    assert browser.execute_script("const {buffered} = pushedVideo;"
                                  "return [buffered.length, buffered.end(0)]") == [
        1, pytest.approx(FRAME_COUNT / 15, abs=0.01)]
