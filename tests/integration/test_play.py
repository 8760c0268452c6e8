"""The play command and the installed C library, on a running cluster."""

import re
import signal
import struct
import subprocess
import time

import pytest
from harness import EXECUTABLE, REPOSITORY, Cluster, wait_until
from media_support import generate_clip, list_causes, run_ingest

FRAME_COUNT = 8 * 30


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    scenario = {"catalog": {"title_count": 1, "duration_s": 8, "mean_rate": "1 Mb/s"}}
    with Cluster(tmp_path_factory.mktemp("cluster"), scenario) as shared_cluster:
        yield shared_cluster


def start_player(cluster, title, output, *options):
    return subprocess.Popen(
        [EXECUTABLE, "play", title, "--cluster", cluster.directory, "--output", output, *options],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)


def wait_for_message(player, pattern):
    for line in player.stderr:
        if match := re.search(pattern, line.decode()):
            return match
    pytest.fail(f"play exited without a message that matches {pattern!r}")


def list_frame_indexes(media):
    indexes, offset = [], 0
    while offset < len(media):
        size, index = struct.unpack_from("<II", media, offset)
        indexes.append(index)
        offset += size
    assert offset == len(media)
    return indexes


def test_position_pause_and_seek(cluster, tmp_path):
    output = tmp_path / "output"
    player = start_player(cluster, "title-0", output, "--position", "0:02.5", "--viewer", "seeker")
    wait_for_message(player, "playing")
    player.stdin.write(b"pause\n")
    wait_until(lambda: "pause" in list_causes(cluster, "seeker"))
    player.stdin.write(b"rewind\n Resume\r\n")
    wait_for_message(player, 'unknown command "rewind"')
    wait_for_message(player, "playing")
    player.stdin.write(b"seek 7\n")
    assert player.wait(timeout=30) == 0
    indexes = list_frame_indexes(output.read_bytes())
    assert indexes == [*range(60, len(indexes)), *range(180, FRAME_COUNT)]


def test_blocked_output_pauses_the_stream(cluster):
    player = start_player(cluster, "title-0", "-", "--viewer", "blocked")
    wait_until(lambda: "pause" in list_causes(cluster, "blocked"))
    assert list_frame_indexes(player.stdout.read()) == list(range(FRAME_COUNT))
    assert player.wait(timeout=30) == 0


def test_interrupt_releases_the_stream(cluster, tmp_path):
    player = start_player(cluster, "title-0", tmp_path / "output", "--viewer", "interrupted")
    wait_for_message(player, "playing")
    player.send_signal(signal.SIGINT)
    assert player.wait(timeout=30) == 0
    wait_until(lambda: "stop" in list_causes(cluster, "interrupted"))


@pytest.mark.parametrize("arguments, expected_message", [
    (["no-such-title"], "no-such-title"),
    (["title-0", "--buffer", "1 KiB"], "buffer_bytes is 1024"),
    (["title-0", "--buffer", "large"], "--buffer"),
    (["title-0", "--position", "1:00"], "position_s is 60"),
    (["title-0", "--position", "1m"], '--position: "1m"'),
    (["title-0", "--region", "north"], "north"),
])
def test_refusal_names_its_cause_and_keeps_the_output_file(
        cluster, tmp_path, arguments, expected_message):
    output = tmp_path / "output"
    output.write_text("earlier contents")
    result = cluster.run_command("play", *arguments, "--output", output, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr
    assert output.read_text() == "earlier contents"


def test_example_builds_against_the_installed_package(cluster, tmp_path):
    build_directory = EXECUTABLE.parents[1]
    if not (build_directory / "src/client/libwavelength-client.so").exists():
        pytest.skip("the target wavelength_client_shared is not built")
    for arguments in (
            ["--install", build_directory, "--component", "client", "--prefix", tmp_path],
            [REPOSITORY / "examples/c_player", "-GNinja", f"-DCMAKE_PREFIX_PATH={tmp_path}"],
            ["--build", "."]):
        subprocess.run(["cmake", *arguments], cwd=tmp_path, check=True)
    media = subprocess.check_output([tmp_path / "c_player", "title-0", *cluster.controller_urls])
    assert list_frame_indexes(media) == list(range(FRAME_COUNT))


def test_fallback_region_serves_a_region_without_relays(start_cluster, tmp_path):
    cluster = start_cluster({
        "catalog": {"title_count": 1, "duration_s": 8, "mean_rate": "1 Mb/s"},
        "topology": {"relay_count": 4, "region_count": 2, "fallback_region_count": 1}})

    def list_fallback_relays():
        reply = cluster.send_request("GET", "/v1/relays?region=region-0").json()
        return [relay["name"] for relay in reply["fallback_relays"]]
    wait_until(lambda: list_fallback_relays() == ["relay-2", "relay-3"])
    player = start_player(cluster, "title-0", tmp_path / "output", "--region", "region-0")
    relay = wait_for_message(player, r"receiving from (\S+)")[1]
    for name in ({"relay-0": "relay-1", "relay-1": "relay-0"}[relay], relay):
        cluster.run_command("fault", "kill", name)
    assert wait_for_message(player, r"receiving from (\S+)")[1] in ("relay-2", "relay-3")
    assert player.wait(timeout=30) == 0
    assert list_frame_indexes((tmp_path / "output").read_bytes()) == list(range(FRAME_COUNT))


def test_real_file_is_identical_across_a_relay_kill(start_cluster, tmp_path):
    cluster = start_cluster()
    run_ingest(cluster, generate_clip(tmp_path / "clip.mp4", 6), "--title", "clip")
    cluster.run_command("play", "clip", "--output", tmp_path / "expected.ts")
    player = start_player(cluster, "clip", tmp_path / "actual.ts")
    relay = wait_for_message(player, r"receiving from (\S+)")[1]
    time.sleep(1.5)
    cluster.run_command("fault", "kill", relay)
    assert wait_for_message(player, r"receiving from (\S+)")[1] != relay
    assert player.wait(timeout=30) == 0
    assert (tmp_path / "actual.ts").read_bytes() == (tmp_path / "expected.ts").read_bytes()
