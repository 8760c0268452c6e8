"""Commands whose standard output or standard error cannot be written."""

import subprocess

import pytest

from harness import EXECUTABLE
from media_support import list_causes


def run_redirected(redirection, *arguments):
    return subprocess.run(
        ["sh", "-c", f'exec "$@" {redirection}', "sh", EXECUTABLE, *map(str, arguments)],
        stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)


@pytest.mark.parametrize("index, redirection", enumerate(["2>/dev/full", "2>&-", "2>&- >&- <&-"]))
def test_play_continues_without_standard_error(cluster, tmp_path, index, redirection):
    arguments = ["play", "title-0", "--cluster", cluster.directory, "--position", 58]
    cluster.run_command(*arguments[:2], *arguments[4:], "--output", tmp_path / "expected")
    viewer = f"no-stderr-{index}"
    result = run_redirected(
        redirection, *arguments, "--viewer", viewer, "--output", tmp_path / "actual")
    assert result.returncode == 0
    assert (tmp_path / "actual").read_bytes() == (tmp_path / "expected").read_bytes()
    assert "vanish" not in list_causes(cluster, viewer)


def test_error_without_standard_error_gives_status_1(tmp_path):
    assert run_redirected("2>/dev/full", "curve", tmp_path / "missing.csv").returncode == 1


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
@pytest.mark.parametrize("arguments", [["status"], ["status", "--json"],
                                       ["events", "--all", "--follow"]])
def test_lost_output_gives_status_1(cluster, redirection, arguments):
    result = run_redirected(redirection, *arguments, "--cluster", cluster.directory)
    assert result.returncode == 1
    assert "cannot write" in result.stderr


def test_simulation_with_lost_output_gives_status_1():
    assert run_redirected(">/dev/full", "simulate", "--seed", 1, "--trace").returncode == 1
