"""The data that each release stored opens unchanged. release_state.py records it."""

import json
import tarfile
import time
from pathlib import Path

import pytest

from api_support import list_events
from harness import wait_until
from release_state import SCENARIO, SNAPSHOT_INTERVAL, read_state, write_secret

ARCHIVE_FILES = sorted(Path(__file__).with_name("releases").iterdir())


def omit_new_fields(value, recorded):
    """A later release may add fields to a reply."""
    if isinstance(recorded, dict):
        return {key: omit_new_fields(value[key], recorded[key]) for key in recorded}
    if isinstance(recorded, list):
        return [omit_new_fields(*pair) for pair in zip(value, recorded, strict=True)]
    return value


@pytest.mark.parametrize("archive_file", ARCHIVE_FILES, ids=lambda path: path.name)
def test_opens_the_disks_of_a_release(archive_file, start_cluster, tmp_path, network_namespaces):
    directory = tmp_path / "cluster"
    with tarfile.open(archive_file) as archive:
        archive.extractall(directory)
    write_secret(directory)
    record = json.loads((directory / "record.json").read_text())
    # At the present time, the events would be past the audit retention.
    for index in range(2):
        clock_offset_s = record["unix_time_s"] - time.time()
        (directory / f"data/controller-{index}.clock").write_text(f"{clock_offset_s:+f}\n")

    cluster = start_cluster(SCENARIO, ["--adjustable-clocks"])
    expected = record["state"]
    assert omit_new_fields(read_state(cluster, expected["streams"]), expected) == expected
    for path in expected["streams"]:
        assert cluster.send_request("PATCH", path, {"paused": False}).json()["state"] == "admitted"
    assert len(list_events(cluster, "--type", "refusal")) == SNAPSHOT_INTERVAL

    cluster.run_command("ingest", "--remove", "clip")
    wait_until(lambda: cluster.send_request("GET", "/v1/titles/clip").status == 404)
    cluster.run_command("restore", directory / "titles.backup")
    wait_until(lambda: cluster.send_request("GET", "/v1/titles/clip").status == 200)
