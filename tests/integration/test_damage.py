"""Damages the files of running origins, and checks what viewers and operators get."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from api_support import PLAY, get_status, list_events, write_trace
from harness import EXECUTABLE, Cluster, send_request, wait_until
from media_support import generate_clip, run_ingest, wait_for_reservation

ORIGINS = ["origin-0", "origin-1", "origin-2"]
SUBTITLES = "WEBVTT\n\n00:01.000 --> 00:02.000\nHello\n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    scenario = {"catalog": {"title_count": 0}, "topology": {"origin_count": len(ORIGINS)}}
    with Cluster(tmp_path_factory.mktemp("cluster"), scenario, ["--loopback"]) as shared_cluster:
        yield shared_cluster


@pytest.fixture(scope="module")
def clip(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path: Path = generate_clip(tmp_path_factory.mktemp("clip") / "clip.mp4", 12)
    path.with_suffix(".en.vtt").write_text(SUBTITLES)
    return path


def publish_title(cluster: Cluster, clip: Path, title_id: str) -> dict[str, Path]:
    """Returns the title's directory on each node that has one."""
    run_ingest(cluster, clip, "--title", title_id, "--preset", "ultrafast")
    version = cluster.send_request("GET", f"/v1/titles/{title_id}").json()["version"]
    return {path.parts[-3]: path for path in cluster.directory.glob(f"data/*/titles/{version}")}


def overwrite_block(path: Path, fraction: float) -> None:
    with path.open("r+b") as file:
        file.seek(int(path.stat().st_size * fraction))
        file.write(bytes(64 << 10))


@contextlib.contextmanager
def start_player(cluster: Cluster, title_id: str, output: Path) -> Iterator[subprocess.Popen[str]]:
    """The small buffer keeps the relay from reading far ahead."""
    with subprocess.Popen(
            [EXECUTABLE, "play", title_id, "--buffer", "512 KiB", "--viewer", output.name,
             "--output", output, "--cluster", cluster.directory],
            stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as player:
        try:
            yield player
        finally:
            player.kill()


def get_catalog(cluster: Cluster) -> dict[str, Any]:
    return dict(get_status(cluster)["catalog"])


def has_contents(path: Path, expected: bytes) -> bool:
    return path.exists() and path.read_bytes() == expected


def test_viewers_get_the_right_bytes_and_the_copies_are_repaired(
        cluster: Cluster, clip: Path, tmp_path: Path) -> None:
    directories = publish_title(cluster, clip, "film")
    files = [directories[origin] / "rendition-0.ts" for origin in ORIGINS]
    expected = files[0].read_bytes()
    outputs = [tmp_path / f"viewer-{index}" for index in range(9)]
    with contextlib.ExitStack() as stack:
        players = [stack.enter_context(start_player(cluster, "film", path)) for path in outputs]
        wait_until(lambda: all(path.exists() for path in outputs))
        overwrite_block(files[0], 0.6)
        with files[1].open("r+b") as file:
            file.truncate(len(expected) // 2)
        for player, output in zip(players, outputs):
            assert "stalls: 0" in player.communicate(timeout=60)[1]
            assert has_contents(output, expected)

    wait_until(lambda: all(has_contents(path, expected) for path in files))
    wait_until(lambda: get_catalog(cluster)["under_replicated_count"] == 0)
    assert get_catalog(cluster)["damaged_count"] == 0


def test_a_stream_leaves_two_origins_that_cannot_repair_their_copies(
        cluster: Cluster, clip: Path, tmp_path: Path) -> None:
    directories = publish_title(cluster, clip, "unrepaired")
    expected = (directories["origin-0"] / "rendition-0.ts").read_bytes()
    with contextlib.ExitStack() as stack:
        player = stack.enter_context(start_player(cluster, "unrepaired", tmp_path / "third"))
        reservation = wait_for_reservation(cluster, "third")
        wait_until((tmp_path / "third").exists)
        for origin in (reservation["origin"], reservation["backup_origin"]):
            # A repair cannot write its file, as on a full disk.
            incoming = cluster.directory / "data" / origin / "incoming"
            incoming.rmdir()
            incoming.touch()
            stack.callback(incoming.mkdir, exist_ok=True)
            stack.callback(incoming.unlink)
            overwrite_block(directories[origin] / "rendition-0.ts", 0.7)
        assert "stalls: 0" in player.communicate(timeout=60)[1]
        assert has_contents(tmp_path / "third", expected)
        catalog = get_catalog(cluster)
        assert (catalog["damaged_titles"], catalog["under_replicated_count"]) == (["unrepaired"], 1)
    wait_until(lambda: get_catalog(cluster)["damaged_count"] == 0)


def test_a_title_without_an_intact_copy_fails_until_it_is_ingested_again(
        cluster: Cluster, clip: Path, tmp_path: Path) -> None:
    directories = publish_title(cluster, clip, "lost")
    expected = (directories["origin-0"] / "rendition-0.ts").read_bytes()
    with start_player(cluster, "lost", tmp_path / "lost") as player:
        wait_until((tmp_path / "lost").exists)
        for origin in ORIGINS:
            overwrite_block(directories[origin] / "rendition-0.ts", 0.6)
        assert "intact copy" in player.communicate(timeout=60)[1]
        assert player.returncode == 1
    assert expected.startswith((tmp_path / "lost").read_bytes())

    refusal = cluster.run_command("play", "lost", check=False)
    assert refusal.returncode == 1 and "intact copy" in refusal.stderr
    catalog = get_catalog(cluster)
    assert (catalog["damaged_count"], catalog["unavailable_count"]) == (1, 1)

    publish_title(cluster, clip, "lost")
    wait_until(lambda: get_catalog(cluster)["damaged_count"] == 0)
    cluster.run_command("play", "lost", "--position", "11")


def test_cache_fills_hold_no_damaged_byte(cluster: Cluster, clip: Path) -> None:
    directories = publish_title(cluster, clip, "pinned")
    files = [directories[origin] / "rendition-0.ts" for origin in ORIGINS]
    expected = files[0].read_bytes()
    for index, path in enumerate(files):
        status = path.stat()
        overwrite_block(path, 0.2 * (index + 1))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    cluster.run_command("pin", "pinned")

    def count_fill_events() -> int:
        return sum(event.get("cause") == "cache_fill" and event.get("title") == "pinned"
                   for event in list_events(cluster))

    # A start and a completion, for two renditions on three relays.
    wait_until(lambda: count_fill_events() >= 2 * 2 * 3, timeout=60)
    assert cluster.run_command("play", "pinned", "--output", "-", text=False).stdout == expected


def test_damaged_subtitles_are_not_served(cluster: Cluster, clip: Path) -> None:
    directories = publish_title(cluster, clip, "subtitled")
    for name, directory in directories.items():
        if name != "origin-2":
            (directory / "en.vtt").write_text(SUBTITLES.replace("Hello", "Wrong"))
    response = cluster.send_request("GET", "/v1/titles/subtitled/subtitles/en.vtt")
    assert response.body.decode() == SUBTITLES
    wait_until(lambda: all(has_contents(directory / "en.vtt", SUBTITLES.encode())
                           for directory in directories.values()))


def test_a_damaged_catalog_file_of_a_controller_does_not_make_its_title_unknown(
        cluster: Cluster, tmp_path: Path) -> None:
    existing_files = set(cluster.directory.glob("data/controller-*/titles/*/title.catalog"))
    run_ingest(cluster, write_trace(tmp_path / "unused.csv"))
    for path in set(cluster.directory.glob(
            "data/controller-*/titles/*/title.catalog")) - existing_files:
        status, contents = path.stat(), bytearray(path.read_bytes())
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    # The controller that published the title has loaded it already, and it may be the leader.
    def are_requests_answered() -> bool:
        replies = [cluster.send_request("POST", "/v1/streams", PLAY | {"title": "unused"})]
        replies += [send_request("GET", f"{url}/v1/titles/unused")
                    for url in cluster.controller_urls]
        assert {reply.status for reply in replies} <= {200, 201, 503}
        return all(reply.status != 503 for reply in replies)

    wait_until(are_requests_answered)
