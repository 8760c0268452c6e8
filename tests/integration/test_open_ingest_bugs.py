"""Known issues of `ingest`."""

import mmap
import os
import subprocess

import pytest

from media_support import generate_clip, run_ingest


@pytest.mark.xfail(strict=True, raises=LookupError, reason="it equals a complete shorter file")
def test_transport_stream_that_is_cut_between_frames_is_refused(cluster, tmp_path):
    for name, frame_count in (("cut", 50), ("short", 25)):
        subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=160x90",
                        "-g", "25", "-frames:v", str(frame_count), tmp_path / f"{name}.ts"],
                       check=True)
    os.truncate(tmp_path / "cut.ts", (tmp_path / "short.ts").stat().st_size)
    if run_ingest(cluster, tmp_path / "cut.ts", check=False).returncode == 0:
        raise LookupError("the cut file was published")


@pytest.mark.xfail(raises=LookupError, reason="only a read or the scrub finds such damage")
def test_replicas_that_are_damaged_below_the_file_system_are_not_unchanged(cluster, tmp_path):
    """A write to a mapped page that is already dirty changes no time of the file."""
    clip = generate_clip(tmp_path / "film.mp4", 1)
    run_ingest(cluster, clip)
    version = cluster.send_request("GET", "/v1/titles/film").json()["version"]
    pages = []
    for path in cluster.directory.glob(f"data/origin-*/titles/{version}/rendition-0.ts"):
        with path.open("r+b") as file:
            pages.append(mmap.mmap(file.fileno(), 1))
        pages[-1][0] = pages[-1][0]
    assert pages and "unchanged" in run_ingest(cluster, clip).stdout
    for page in pages:
        page[0] ^= 1
    if "unchanged" in run_ingest(cluster, clip).stdout:
        raise LookupError("the title was skipped")
