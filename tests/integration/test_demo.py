import os
import subprocess

from harness import EXECUTABLE, REPOSITORY


def test_ffmpeg_decodes_every_frame_of_the_demo_title(tmp_path):
    clip = tmp_path / "clip.mp4"
    ffmpeg = ["ffmpeg", "-nostdin", "-loglevel", "error"]
    subprocess.run([*ffmpeg, "-f", "lavfi", "-i", "testsrc2=size=320x180:rate=25:duration=6", clip],
                   check=True)
    with subprocess.Popen([REPOSITORY / "scripts/demo", clip], stdout=subprocess.PIPE, text=True,
                          env={**os.environ, "WAVELENGTH_EXECUTABLE": EXECUTABLE}) as demo:
        try:
            url = next(line.split()[-1] for line in demo.stdout if "stream.ts" in line)
            player = subprocess.run([*ffmpeg, "-i", url, "-map", "0:v", "-f", "framecrc", "-"],
                                    capture_output=True, text=True, timeout=120, check=True)
        finally:
            demo.terminate()
    assert demo.returncode == 0
    assert player.stderr == ""
    assert sum(line.startswith("0,") for line in player.stdout.splitlines()) == 150
