"""Follows the docs to remove an origin, and to restore the catalog after the loss of the store."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path

from api_support import get_status, write_trace
from harness import Cluster, wait_until
from media_support import run_ingest


def get_versions(cluster: Cluster) -> dict[str, str]:
    titles = cluster.send_request("GET", "/v1/titles").json()["titles"]
    return {title["id"]: title["version"] for title in titles}


def test_a_drained_origin_leaves_no_title_under_replicated(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster({"catalog": {"title_count": 8, "duration_s": 2},
                             "topology": {"origin_count": 4}}, ["--loopback"])
    run_ingest(cluster, *(write_trace(tmp_path / f"film-{index}.csv") for index in range(8)))
    assert list(cluster.directory.glob("data/origin-0/titles/*"))

    assert "warning" not in cluster.run_command("drain", "origin-0").stderr
    cluster.run_command("fault", "kill", "origin-0")
    wait_until(lambda: "origin-0" not in [node["name"] for node in get_status(cluster)["nodes"]])
    catalog = get_status(cluster)["catalog"]
    assert (catalog["title_count"], catalog["under_replicated_count"]) == (16, 0)
    assert len(list(cluster.directory.glob("data/origin-[123]/titles/*"))) == 3 * 8
    assert "1 fewer copies than catalog.replica_count" in cluster.run_command(
        "drain", "origin-1").stderr


def test_restore_keeps_the_changes_since_the_backup(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    scenario = {"catalog": {"title_count": 0}, "topology": {"origin_count": 3}}
    cluster = start_cluster(scenario, ["--loopback"])
    names = ("banned", "kept", "replaced", "withdrawn")
    run_ingest(cluster, *(write_trace(tmp_path / f"{name}.csv", 25) for name in names))
    cluster.run_command("backup", tmp_path / "backup")
    publications = cluster.directory / "data/origin-1/publications"
    wait_until(lambda: all(name.encode() in publications.read_bytes() for name in names))
    size = publications.stat().st_size
    cluster.run_command("takedown", "banned")
    wait_until(lambda: publications.stat().st_size > size)
    for name in ("added", "replaced"):
        run_ingest(cluster, write_trace(tmp_path / f"{name}.csv", 50))
    run_ingest(cluster, "--remove", "withdrawn")
    expected = get_versions(cluster)

    cluster.stop_cluster()
    for role in ("store", "controller"):
        for directory in cluster.directory.glob(f"data/{role}-?"):
            shutil.rmtree(directory)
    cluster = start_cluster(scenario, ["--loopback"])
    cluster.run_command("fault", "kill", "origin-0")
    report = json.loads(cluster.run_command("restore", tmp_path / "backup", "--json").stdout)
    wait_until(lambda: len(get_versions(cluster)) >= len(expected))
    assert get_versions(cluster) == expected
    assert [(entry["id"], entry["kind"]) for entry in report["differences"]] == [
        ("added", "added"), ("banned", "withdrawn"), ("replaced", "replaced"),
        ("withdrawn", "withdrawn")]
    assert (report["restored_count"], report["unreachable_origins"]) == (3, ["origin-0"])
    cluster.run_command("play", "added")

    assert "withdrawn withdrawn" in cluster.run_command("restore", tmp_path / "backup").stdout
    assert get_versions(cluster) == expected


def test_restore_and_ingest_are_refused_if_every_origin_is_revoked(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster({"catalog": {"title_count": 0}, "topology": {"origin_count": 1}},
                            ["--loopback"])
    cluster.run_command("backup", tmp_path / "backup")
    result = cluster.run_command("revoke", "origin-0", check=False)
    assert result.returncode == 1 and "no origin has stored" in result.stderr
    for command in (["restore", tmp_path / "backup"],
                    ["ingest", write_trace(tmp_path / "film.csv"), "--work-directory", tmp_path]):
        wait_until(lambda: "every origin is revoked" in cluster.run_command(
            *command, check=False).stderr)
