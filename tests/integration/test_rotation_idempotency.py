"""A repeated play across a rotation of the cluster secret."""

import contextlib

import pytest

from api_support import write_trace
from harness import wait_until
from site_support import Site, sign_viewer_token


class DuplicateStreamError(Exception):
    pass


@pytest.mark.xfail(raises=DuplicateStreamError, strict=True,
                   reason="IDs derive only from the current secret")
def test_play_that_is_repeated_across_a_rotation_returns_the_same_stream(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack)
        site.start_nodes()
        site.run_command("ingest", write_trace(tmp_path / "film.csv", 2500),
                         "--work-directory", tmp_path / "ingest")
        site.rotate_secret("cluster-secret")

        def request_stream_id():
            with site.open_url(
                    site.url + "/v1/streams", "POST", {"title": "film", "buffer_bytes": 4 << 20},
                    sign_viewer_token(site.read_secret("viewer_key"), "anna"),
                    {"Idempotency-Key": "one key for both attempts"}) as response:
                return response.status == 201 and response.headers["Location"].split("/")[-1][:16]

        first_id = wait_until(request_stream_id)
        site.rotate_secret("cluster-secret")
        if wait_until(request_stream_id) != first_id:
            raise DuplicateStreamError
