"""The viewer page's player appends each AAC frame under the initialization of its own format."""

import base64
import subprocess

import pytest
from harness import wait_until
from push_player_support import PUSH_BYTES_SCRIPT

VIDEO_PID = 0x21
# The first syntactic element of a frame: a channel pair for stereo, and a single channel for 5.1.
ELEMENT_IDS_BY_CHANNEL_COUNT = {2: 1, 6: 0}
# Pushes arguments[0] in chunks of arguments[1] bytes. Records, for each initialization segment of
# the audio, its channel count and the first element's ID of each frame that follows it.
PUSH_SCRIPT = """
    const [text, chunkSize, done] = arguments;
    const {addSourceBuffer} = MediaSource.prototype;
    Object.assign(window, {formats: [], pushedVideo: document.createElement("video")});
    function recordSegment(data) {
      const view = new DataView(data.buffer ?? data);
      const boxes = new TextDecoder("latin1").decode(view);
      if (boxes.startsWith("ftyp", 4))
        return formats.push([view.getUint16(boxes.indexOf("mp4a") + 20), []]);
      const run = boxes.indexOf("trun");
      let offset = view.getUint32(0) + 8;
      for (let index = 0; index < view.getUint32(run + 8); ++index) {
        formats.at(-1)[1].push(view.getUint8(offset) >> 5);
        offset += view.getUint32(run + 20 + 16 * index);
      }
    }
    MediaSource.prototype.addSourceBuffer = function (type) {
      const buffer = addSourceBuffer.call(this, type);
      if (type.startsWith("audio")) buffer.appendBuffer = data => {
        SourceBuffer.prototype.appendBuffer.call(buffer, data);
        recordSegment(data);
      };
      return buffer;
    };
""" + PUSH_BYTES_SCRIPT


def encode_part(part_index, channel_count):
    """Returns 0.64 s of video, and 30 AAC frames including the encoder's delay."""
    return subprocess.run(
        ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=64x36:r=25:d=0.64", "-f",
         "lavfi", "-i", f"sine=r=48000,atrim=end_sample={29 * 1024}", "-c:v", "libx264", "-bf",
         "0", "-c:a", "aac", "-ac", str(channel_count), "-flags", "+bitexact", "-muxdelay", "0",
         "-output_ts_offset", str(1 + 0.64 * part_index), "-f", "mpegts", "-mpegts_start_pid",
         str(VIDEO_PID), "-"], stdout=subprocess.PIPE, check=True).stdout


@pytest.mark.parametrize("packet_count", [3, 10_000])
def test_audio_frames_follow_their_formats_initialization(cluster, browser, packet_count):
    channel_counts = [6, 2, 6]
    data = b"".join(encode_part(*part) for part in enumerate(channel_counts))
    browser.get(cluster.url)
    browser.execute_async_script(PUSH_SCRIPT, base64.b64encode(data).decode(), 188 * packet_count)
    wait_until(lambda: browser.execute_script("return Number.isFinite(pushedVideo.duration)"))
    formats = browser.execute_script("return formats")
    assert [(count, set(element_ids)) for count, element_ids in formats] == [
        (count, {ELEMENT_IDS_BY_CHANNEL_COUNT[count]}) for count in channel_counts]
    assert len(formats[1][1]) == 30
