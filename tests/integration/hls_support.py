"""Requests playlists and segments, and plays them with the libraries of segment_players.js."""

import contextlib
import functools
import http.server
import subprocess
import threading
from pathlib import Path
from urllib.parse import urljoin

from harness import send_request, wait_until

LIBRARY_DIRECTORY = Path(__file__).parents[2] / "web/node_modules"
PLAYER_SCRIPT = Path(__file__).with_name("segment_players.js").read_text()


def get_master_url(cluster, title_id, viewer, query=""):
    return f"{cluster.url}/v1/titles/{title_id}/master.m3u8?viewer={viewer}{query}"


def get_dash_url(cluster, title_id, viewer, query=""):
    return f"{cluster.url}/v1/titles/{title_id}/manifest.mpd?viewer={viewer}{query}"


def list_playlist_urls(url, headers=None):
    response = send_request("GET", url, headers=headers)
    assert response.status == 200, response.body
    return [urljoin(url, line) for line in response.body.decode().splitlines()
            if not line.startswith("#")]


def list_segment_urls(master_url):
    [media_url] = list_playlist_urls(master_url)
    return list_playlist_urls(media_url)


def decode_track(url, track):
    """Returns the checksums of the frames of one track, such as "a:1".

    FFmpeg ends all tracks of a DASH manifest with the first that ends, so this decodes only one.
    """
    result = subprocess.run(
        f"ffmpeg -v error -xerror -i {url} -map 0:{track} -f framemd5 -".split(),
        capture_output=True, text=True, timeout=90)
    assert result.returncode == 0, result.stderr
    return [line.split()[-1] for line in result.stdout.splitlines() if line.startswith("0,")]


class QuietHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def serve_directory(directory):
    """Yields the URL of a page of another origin than the cluster's."""
    handler = functools.partial(QuietHandler, directory=directory)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


def start_player(browser, manifest_url, library="hls.js"):
    with serve_directory(LIBRARY_DIRECTORY) as page_url:
        browser.get(page_url)
        browser.execute_async_script(PLAYER_SCRIPT, library, manifest_url)
    wait_until(lambda: read_record(browser)["startTimes"])


def read_record(browser):
    return browser.execute_script("return record")
