"""One viewer's flood of events, with a small `audit.max_size`."""

import contextlib
import re

from harness import wait_until
from site_support import Site


def test_one_viewer_gets_a_burst_in_proportion_to_the_archive(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, {"store": 1, "controller": 2, "origin": 1, "relay": 1})
        site.edit_configuration(lambda text: re.sub(r"(?m)^\[audit][^\[]*", "", text)
                                + '\n[audit]\nmax_size = "8 MiB"\n')
        site.start_nodes()
        for _ in range(400):
            wait_until(lambda: site.request_play("absent").status == 404)
        events = wait_until(lambda: site.list_events("--type", "refusal"))
        # A burst of 128, then one in 2 s, and a sum each minute.
        assert 128 <= len(events) < 300
