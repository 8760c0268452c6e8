"""Known issues of the catalog."""

import pytest

from api_support import select_standby, write_trace
from harness import run_wavelength


@pytest.mark.xfail(raises=LookupError, reason="ingest does not wait for a standby's catalog")
def test_standby_does_not_deny_a_published_title(start_cluster, tmp_path):
    """On resuming, the request races the standby's download of the title."""
    cluster = start_cluster({"catalog": {"title_count": 0}}, ["--loopback"])
    leader = select_standby(cluster)
    standby = ({"controller-0", "controller-1"} - {leader}).pop()
    for index in range(5):
        cluster.run_command("fault", "pause", standby)
        run_wavelength("ingest", write_trace(tmp_path / f"film-{index}.csv"),
                       "--url", cluster.get_node(leader)["url"],
                       "--token-file", cluster.directory / "operator_token",
                       "--work-directory", tmp_path / "ingest")
        cluster.run_command("fault", "resume", standby)
        if cluster.send_request("GET", f"/v1/titles/film-{index}").status == 404:
            raise LookupError(f"{standby} answered 404 for film-{index}")
