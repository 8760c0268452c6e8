"""Requests playlists and segments, and plays them with hls.js."""

import contextlib
import functools
import http.server
import threading
from pathlib import Path
from urllib.parse import urljoin

from harness import send_request, wait_until

LIBRARY_DIRECTORY = Path(__file__).parents[2] / "web/node_modules/hls.js/dist"

# Default settings. A stall is a `waiting` event that neither the start nor a seek explains.
PLAYER_SCRIPT = """
const [url, done] = arguments;
const script = document.head.appendChild(document.createElement('script'));
script.src = '/hls.js';
script.onload = () => {
  const video = document.body.appendChild(document.createElement('video'));
  const record = window.record = {stalls: [], errors: [], segments: [], startTimes: []};
  let requestTime = performance.now();
  video.onseeking = () => requestTime ??= performance.now();
  video.onwaiting = () => requestTime || video.seeking || record.stalls.push(video.currentTime);
  video.onplaying = () => {
    if (requestTime) record.startTimes.push((performance.now() - requestTime) / 1000);
    requestTime = null;
  };
  const hls = window.hls = new Hls();
  hls.on(Hls.Events.ERROR, (_, error) => record.errors.push([error.details, error.fatal]));
  hls.on(Hls.Events.FRAG_LOADED, (_, {frag, networkDetails}) => frag.type === 'main' &&
    record.segments.push({
    index: frag.sn, relay: networkDetails.getResponseHeader('Wavelength-Relay'),
    first_byte_time: (performance.timeOrigin + frag.stats.loading.first) / 1000}));
  hls.loadSource(url);
  hls.attachMedia(video);
  video.muted = true;
  video.addEventListener('canplay', () => video.play(), {once: true});
  done();
};
"""


def get_master_url(cluster, title_id, viewer, query=""):
    return f"{cluster.url}/v1/titles/{title_id}/master.m3u8?viewer={viewer}{query}"


def list_playlist_urls(url, headers=None):
    response = send_request("GET", url, headers=headers)
    assert response.status == 200, response.body
    return [urljoin(url, line) for line in response.body.decode().splitlines()
            if not line.startswith("#")]


def list_segment_urls(master_url):
    [media_url] = list_playlist_urls(master_url)
    return list_playlist_urls(media_url)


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


def start_player(browser, master_url):
    with serve_directory(LIBRARY_DIRECTORY) as page_url:
        browser.get(page_url)
        browser.execute_async_script(PLAYER_SCRIPT, master_url)
    wait_until(lambda: read_record(browser)["startTimes"])


def read_record(browser):
    return browser.execute_script("return record")
