"""Records the disks of a cluster, which test_released_state.py opens in every later release.

    WAVELENGTH_EXECUTABLE=RELEASED_EXECUTABLE python3 release_state.py releases/VERSION.tar.xz
"""

import hashlib
import json
import sys
import tarfile
import tempfile
import time
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from api_support import PLAY, admit_stream, get_status, list_events, write_trace
from harness import Cluster
from media_support import generate_clip, run_ingest

SCENARIO = {"catalog": {"title_count": 1, "duration_s": 600, "mean_rate": "1 Mb/s"}}
INGESTED_TITLES = ("clip", "trace")
# The number of log entries after which a controller writes a snapshot.
SNAPSHOT_INTERVAL = 20_000
TRIM_DELAY_S = 3
# etcd's preallocated file, and the testbed's copies for a restart with an old disk.
OMITTED_SUFFIXES = (".tmp", ".old")


def write_secret(directory):
    """Stream IDs are signed, so the recording and the test need the same secret."""
    (directory / "cluster_secret").write_text("a cluster secret for tests only")


def hash_media(cluster, title):
    media = cluster.run_command("play", title, "--output", "-", text=False).stdout
    return hashlib.sha256(media).hexdigest()


def admit_paused_stream(cluster):
    path = f"/v1/streams/{admit_stream(cluster, viewer='recorded')['id']}"
    for change in ({"position_s": 100}, {"paused": True}):
        assert cluster.send_request("PATCH", path, change).status == 200
    return path


def force_snapshot(cluster, stream_path):
    """Logs refusals in large batches, which keeps the archive small."""
    connections = [HTTPConnection(urlsplit(cluster.url).netloc) for _ in range(500)]
    for _ in range(SNAPSHOT_INTERVAL // len(connections)):
        cluster.run_command("fault", "pause", "stores")
        for connection in connections:
            connection.request("POST", "/v1/streams", json.dumps(PLAY | {"buffer_bytes": 1}))
        cluster.run_command("fault", "resume", "stores")
        for connection in connections:
            assert json.load(connection.getresponse())["reason"] == "buffer_too_small"
        cluster.send_request("POST", f"{stream_path}/heartbeat")
    time.sleep(2 * TRIM_DELAY_S)
    cluster.send_request("POST", f"{stream_path}/heartbeat")


def read_state(cluster, stream_paths):
    """Returns what the API shows of the stored data."""
    def read_fields(path, *fields):
        reply = cluster.send_request("GET", path).json()
        return {field: reply[field] for field in fields}

    return {
        "streams": {path: read_fields(path, "state", "changes") for path in stream_paths},
        "titles": {title: read_fields(f"/v1/titles/{title}", "version", "renditions")
                   for title in INGESTED_TITLES},
        "settings": get_status(cluster)["settings"],
        "events": list_events(cluster, "--viewer", "recorded"),
        "media": {title: hash_media(cluster, title) for title in INGESTED_TITLES}}


def record_state(directory):
    """The first stream is in the snapshot, and the second in the log after it."""
    write_secret(directory)
    with Cluster(directory, SCENARIO) as cluster:
        run_ingest(cluster, generate_clip(directory / "clip.mp4", 0.2))
        run_ingest(cluster, write_trace(directory / "trace.csv", 25))
        for title_id in ("Cafe\u0301", "No\u00ebl", "Noe\u0308l"):  # In the forms NFD and NFC.
            run_ingest(cluster, write_trace(directory / f"{title_id}.csv", 25))
        cluster.run_command("cap", "relay-0/egress", "500Mb/s")
        stream_paths = [admit_paused_stream(cluster)]
        force_snapshot(cluster, stream_paths[0])
        stream_paths.append(admit_paused_stream(cluster))
        cluster.run_command("backup", directory / "titles.backup")
        record = {"unix_time_s": time.time(), "state": read_state(cluster, stream_paths)}
    (directory / "record.json").write_text(json.dumps(record))


def write_archive(directory, archive_file):
    with tarfile.open(archive_file, "x:xz", preset=9) as archive:
        for name in ("data", "record.json", "titles.backup"):
            archive.add(directory / name, name, filter=lambda entry: (
                None if entry.name.endswith(OMITTED_SUFFIXES) else entry))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as state_directory:
        record_state(Path(state_directory))
        write_archive(Path(state_directory), sys.argv[1])
