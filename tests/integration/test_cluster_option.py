"""--cluster with a cluster that is starting, as when the README's lines are pasted together."""

import subprocess

from api_support import write_trace
from harness import EXECUTABLE, run_wavelength


def test_command_waits_for_a_first_start_and_for_a_restart_after_a_kill(tmp_path):
    directory = tmp_path / "cluster"
    trace = write_trace(tmp_path / "trace.csv")
    for title in ("first", "second"):
        with subprocess.Popen([EXECUTABLE, "up", "--state-directory", directory]) as launcher:
            try:
                run_wavelength("ingest", trace, "--title", title, "--work-directory", tmp_path,
                               "--cluster", directory)
            finally:
                launcher.kill()


def test_command_fails_if_no_cluster_starts(tmp_path):
    result = run_wavelength("status", "--cluster", tmp_path / "missing", check=False)
    assert result.returncode != 0 and "no running cluster" in result.stderr
