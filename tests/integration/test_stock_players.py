"""Cookies and seeks of unmodified players on /v1/titles/ID/stream.ts."""

import contextlib
import http.cookiejar
import json
import socket
import subprocess
import urllib.request

import pytest

from harness import send_request, wait_until
from media_support import (force_downgrade, generate_clip, list_causes, run_ingest, set_egress_caps,
                           wait_for_reservation)
from test_players import get_stream_url

LONG_DURATION_S = 90


@pytest.fixture(scope="module")
def long_title(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("clips")
    run_ingest(cluster, generate_clip(directory / "long.mp4", LONG_DURATION_S))


def make_opener():
    jar = http.cookiejar.CookieJar()
    return urllib.request.build_opener(urllib.request.HTTPCookieProcessor(jar)), jar


def read_interleaved(*responses):
    """Reads more than the socket buffers held when the last response was opened."""
    for _ in range(8):
        for response in responses:
            assert len(response.read(65536)) == 65536


@pytest.mark.parametrize("probe", [{"method": "HEAD"}, {"headers": {"Range": "bytes=0-1"}}])
def test_second_viewer_does_not_take_the_stream_of_one_that_probed(cluster, probe):
    viewer = f"household-{next(iter(probe))}"
    url = get_stream_url(cluster, "title-0", viewer)
    opener, _ = make_opener()
    opener.open(urllib.request.Request(url, **probe)).close()
    with urllib.request.urlopen(url, timeout=30) as second, opener.open(url, timeout=30) as first:
        read_interleaved(first, second)
    assert list_causes(cluster, viewer).count("play") == 2


def test_second_viewer_does_not_take_a_stream_that_plays_after_a_probe(cluster):
    url = get_stream_url(cluster, "title-0", "redirected")
    location = send_request("HEAD", url, headers={"User-Agent": "tv"}).headers["Location"]
    with urllib.request.urlopen(location, timeout=30) as first:
        read_interleaved(first)
        request = urllib.request.Request(url, headers={"User-Agent": "tv"})
        with urllib.request.urlopen(request, timeout=30) as second:
            read_interleaved(first, second)
    assert list_causes(cluster, "redirected").count("play") == 2


def test_one_cookie_jar_continues_two_titles(cluster):
    opener, _ = make_opener()
    urls = [get_stream_url(cluster, title, "jar") for title in ("title-1", "title-2")]
    prefixes = []
    for url in urls:
        with opener.open(url, timeout=30) as response:
            prefixes.append(response.read(20000))
    for url, prefix in zip(urls, prefixes):
        request = urllib.request.Request(url, headers={"Range": "bytes=10000-"})
        with opener.open(request, timeout=30) as response:
            assert response.read(10000) == prefix[10000:]
    assert list_causes(cluster, "jar").count("play") == 2


def test_cookie_jar_stays_small(cluster):
    opener, jar = make_opener()
    for index in range(40):
        known_names = {cookie.name for cookie in jar}
        opener.open(get_stream_url(cluster, "title-3", f"zapping&n={index}")).close()
        [value] = [cookie.value for cookie in jar if cookie.name not in known_names]
        cluster.send_request("DELETE", f"/v1/streams/{value.split('.')[1]}")
    assert len(jar) <= 24


class Mpv:
    def __init__(self, url, directory, stack):
        path = directory / "mpv.socket"
        process = stack.enter_context(subprocess.Popen(
            ["mpv", "--no-config", "--really-quiet", "--vo=null", "--ao=null",
             f"--input-ipc-server={path}", url]))
        stack.callback(process.kill)
        connection = stack.enter_context(socket.socket(socket.AF_UNIX))
        wait_until(lambda: connection.connect_ex(str(path)) == 0)
        self.channel = stack.enter_context(connection.makefile("rw"))

    def run_command(self, *command):
        print(json.dumps({"command": command}), file=self.channel, flush=True)
        while "event" in (reply := json.loads(self.channel.readline())):
            pass
        return reply.get("data")

    def wait_for_position(self, position_s):
        """Waits until the playback has run from `position_s` for a second."""
        wait_until(lambda: position_s + 1 < (self.run_command("get_property", "time-pos") or 0)
                   < position_s + 5, timeout=20)

    def seek(self, position_s):
        self.run_command("seek", position_s, "absolute")
        self.wait_for_position(position_s)


def test_mpv_seeks_before_and_after_a_downgrade_and_survives_a_drain(cluster, long_title, tmp_path):
    with contextlib.ExitStack() as stack:
        player = Mpv(get_stream_url(cluster, "long", "mpv"), tmp_path, stack)
        player.wait_for_position(0)
        player.seek(55)
        player.seek(25)
        stack.callback(set_egress_caps, cluster, "DELETE")
        force_downgrade(cluster, "mpv", "long")
        player.seek(75)
        set_egress_caps(cluster, "DELETE")
        relay = wait_for_reservation(cluster, "mpv")["relay"]
        stack.callback(cluster.run_command, "drain", relay, "--undo")
        cluster.run_command("drain", relay, "--timeout", 0)
        wait_until(lambda: wait_for_reservation(cluster, "mpv")["relay"] != relay)
        player.wait_for_position(LONG_DURATION_S - 3)
    assert list_causes(cluster, "mpv").count("play") == 1
