"""Controllers whose title files are deleted, unreachable or cannot be written."""

import shutil

from api_support import PLAY, get_status, list_events, select_standby, write_trace
from harness import run_wavelength, send_request, wait_until


def ingest_trace(cluster, directory, title_id, frame_count=5000):
    cluster.run_command("ingest", write_trace(directory / f"{title_id}.csv", frame_count),
                        "--work-directory", directory / "work")


def wait_for_stream(cluster, title_id):
    def request_play():
        try:
            response = cluster.send_request("POST", "/v1/streams", PLAY | {"title": title_id})
        except OSError:
            return None
        return response.status == 201 and response.json()
    return wait_until(request_play)


def is_healthy(url):
    try:
        return send_request("GET", url + "/healthz").status == 200
    except OSError:
        return False


def test_shard_gets_a_leader_without_the_title_of_a_stream(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0, "replica_count": 1}}, ["--loopback"])
    titles_by_origin = {}
    for index in range(8):
        ingest_trace(cluster, tmp_path, f"film-{index}")
        [origin] = cluster.send_request("GET", f"/v1/titles/film-{index}").json()["origins"]
        titles_by_origin[origin] = f"film-{index}"
    (origin, lost_title), (_, intact_title), *_ = titles_by_origin.items()
    wait_for_stream(cluster, lost_title)
    cluster.run_command("fault", "kill", "controllers")
    cluster.run_command("fault", "kill", origin)
    for directory in list(cluster.directory.glob("**/controller-[01]/titles")):
        shutil.rmtree(directory)
    cluster.run_command("fault", "restart", "controllers")

    wait_for_stream(cluster, intact_title)
    wait_until(lambda: all(map(is_healthy, cluster.controller_urls)))
    assert wait_until(lambda: [
        event["title"] for event in list_events(cluster, "--type", "stream")
        if event["cause"] == "title_unavailable"]) == [lost_title]
    assert cluster.send_request("POST", "/v1/streams", PLAY | {"title": lost_title}).status == 503
    assert cluster.send_request("GET", f"/v1/titles/{lost_title}").status == 503
    page = cluster.send_request("GET", "/v1/titles").json()
    assert page["total_count"] == len(page["titles"]) == 8
    assert lost_title in [title["id"] for title in page["titles"] if not title["loaded"]]
    assert get_status(cluster)["catalog"]["dependent_titles_by_origin"][origin] > 0
    cluster.run_command("fault", "restart", origin)
    wait_for_stream(cluster, lost_title)


def test_silent_origin_delays_one_download_of_a_new_controller(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0, "replica_count": 3}}, ["--loopback"])
    traces = [write_trace(tmp_path / f"film-{index}.csv") for index in range(60)]
    cluster.run_command("ingest", *traces, "--work-directory", tmp_path / "work")
    select_standby(cluster)
    standby = next(node for node in cluster.read_manifest()["nodes"] if node["url"] == cluster.url)
    cluster.run_command("fault", "pause", "origin-0")
    cluster.run_command("fault", "restart", standby["name"], "--disk", "empty")
    wait_until(lambda: is_healthy(cluster.url))
    titles = cluster.send_request("GET", "/v1/titles?limit=100").json()["titles"]
    assert sum(title["loaded"] for title in titles) == len(traces)
    cluster.run_command("fault", "resume", "origin-0")


def test_leader_with_a_full_disk_plays_and_keeps_pinning_a_replacement(start_cluster, tmp_path):
    cluster = start_cluster({"catalog": {"title_count": 0}}, ["--loopback"])
    ingest_trace(cluster, tmp_path, "film")
    cluster.run_command("pin", "film")
    former_version = wait_for_stream(cluster, "film")["title_version"]
    leader = select_standby(cluster)
    cluster.run_command("fault", "fill_disk", leader)
    from_standby = ["--url", cluster.url, "--token-file", cluster.directory / "operator_token"]
    run_wavelength("ingest", write_trace(tmp_path / "film.csv", 6000),
                   "--work-directory", tmp_path / "work", *from_standby)

    wait_until(lambda: wait_for_stream(cluster, "film")["title_version"] != former_version, 5)
    assert [setting["name"] for setting in get_status(cluster)["settings"]] == ["pin film"]
