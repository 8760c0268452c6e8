"""CMAF from /v1/titles/ID/manifest.mpd and master.m3u8, without a browser."""

import contextlib
import http.client
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin, urlsplit
from xml.etree import ElementTree

import pytest
from harness import Cluster, send_request, wait_until
from hls_support import decode_track, get_dash_url, get_master_url, list_playlist_urls
from media_support import list_causes, list_events, run_ingest
from test_players import get_stream_url

NAMESPACES = {"": "urn:mpeg:dash:schema:mpd:2011"}
VIDEO = "-f lavfi -i testsrc2=s=160x90:r=25:d={}"
TONE = "-f lavfi -i sine=f={}:r=44100:d={}"
# Each has FFmpeg's arguments and its audio track count. Those with "ladder" are not encoded again.
TITLES = {
    "dubbed": (f"{VIDEO.format(7)} {TONE.format(440, 7)} {TONE.format(880, 7)} -map 0 -map 1 -map 2"
               " -c:a:1 ac3 -metadata:s:a:0 language=eng -metadata:s:a:1 language=ger", 2),
    "silent-variable-rate": (
        f"{VIDEO.format(5)} -vf select='lt(mod(n,40),25)' -fps_mode passthrough", 0),
    # Its last segment is one picture, without audio.
    "ladder-surround-short-audio": (
        f"{VIDEO.format(4.04)} {TONE.format(440, 3.95)} -ac 6 -bf 0 -g 50 -sc_threshold 0", 1),
    "ladder-early-audio": (
        f"-itsoffset 0.6 {VIDEO.format(4)} {TONE.format(440, 4.6)} -g 25 -fps_mode passthrough"
        " -x264-params slices=3", 1),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cmaf")
    (directory / "dubbed.fr.srt").write_text("1\n00:00:01,000 --> 00:00:03,000\nBonjour\n")
    with Cluster(directory / "cluster", {"catalog": {"title_count": 1}}) as shared_cluster:
        for title_id, (arguments, _) in TITLES.items():
            path = directory / f"{title_id}.mkv"
            subprocess.run(f"ffmpeg -v error {arguments} -c:a:0 aac {path}".split(), check=True)
            run_ingest(shared_cluster, *["--ladder"] * ("ladder" in title_id), path)
        yield shared_cluster


def get_directory_url(cluster, title_id, viewer):
    manifest = send_request("GET", get_dash_url(cluster, title_id, viewer)).body
    return ElementTree.fromstring(manifest).findtext("BaseURL", namespaces=NAMESPACES)


def follow_redirect(url):
    response = send_request("GET", url)
    return send_request("GET", response.headers["Location"]) if response.status == 302 else response


def test_ffmpeg_decodes_the_same_frames_as_from_stream_ts(cluster):
    def compare_track(title_id, track):
        viewer = f"{title_id}-{track}".replace(":", "")
        expected = decode_track(get_stream_url(cluster, title_id, viewer), track)
        assert len(expected) > 50
        for url in (get_dash_url(cluster, title_id, viewer + "-dash"),
                    get_master_url(cluster, title_id, viewer + "-hls", "&container=cmaf")):
            assert decode_track(url, track) == expected, (url, track)

    tracks = [(title_id, track) for title_id, (_, count) in TITLES.items()
              for track in ["v:0"] + [f"a:{index}" for index in range(count)]]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(compare_track, *zip(*tracks)))


def test_audio_is_the_same_from_the_stream_and_from_an_origin(cluster):
    url = get_directory_url(cluster, "dubbed", "audio")
    for index in range(3):
        assert follow_redirect(f"{url}video-0-{index}.m4s").body[4:8] == b"moof"
        audio_url = f"{url}audio1-0-{index}.m4s"
        media_url = send_request("GET", audio_url).headers["Location"]
        responses = [send_request("GET", target) for target in (media_url, audio_url, media_url)]
        assert [(response.status, response.body) for response in responses] == [
            (200, responses[0].body)] * 3
        # Only the leader's responses have this field, and only the leader limits the rate.
        assert [("Wavelength-Title-Version" in response.headers)
                for response in responses] == [False, True, True]
    assert list_causes(cluster, "audio").count("play") == 1


def test_manifests_name_every_track(cluster):
    body = {"title": "dubbed", "format": "dash"}
    stream = cluster.send_request("POST", "/v1/streams", body).json()
    assert cluster.send_request("GET", f"/v1/streams/{stream['id']}").json()["manifest_url"] == (
        stream["manifest_url"])
    manifest = ElementTree.fromstring(send_request("GET", stream["manifest_url"]).body)
    assert [(element.get("contentType"), element.get("lang"))
            for element in manifest.iterfind("Period/AdaptationSet", NAMESPACES)] == [
        ("video", None), ("audio", "en"), ("audio", "de"), ("text", "fr")]
    subtitles_url = urljoin(manifest.findtext("BaseURL", namespaces=NAMESPACES),
                            manifest.findtext(".//Representation/BaseURL", namespaces=NAMESPACES))
    assert b"Bonjour" in send_request("GET", subtitles_url).body

    playlist = send_request("GET", get_master_url(cluster, "dubbed", "tracks")).body.decode()
    urls = dict(re.findall(r'NAME="(.*?)".*URI="(.*?)"', playlist))
    assert list(urls) == ["English", "Deutsch", "français"]
    [segment_url] = list_playlist_urls(urls["français"])
    assert send_request("GET", segment_url).body.startswith(b"WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:7200,")


def test_audio_that_changes_its_channels_plays_only_as_ts(cluster, tmp_path):
    path = tmp_path / "changing.ts"
    path.write_bytes(b"".join(subprocess.check_output(
        f"ffmpeg -v error {VIDEO.format(2)} {TONE.format(440, 2)} -c:v libx264 -bf 0 -c:a aac -ac "
        f"{channel_count} -output_ts_offset {offset_s} -f mpegts -".split())
        for channel_count, offset_s in ((6, 1), (2, 3))))
    assert "container=ts" in run_ingest(cluster, "--ladder", path).stderr
    response = send_request("GET", get_dash_url(cluster, "changing", "changing-dash"))
    assert response.status == 400 and "changes its channels" in response.json()["detail"]
    [url] = list_playlist_urls(get_master_url(cluster, "changing", "changing-hls"))
    assert url.endswith("/hls/media.m3u8")


def test_a_takedown_ends_every_file_of_the_stream(cluster):
    url = get_directory_url(cluster, "dubbed", "takedown")
    assert follow_redirect(url + "video-0-0.m4s").status == 200
    path = f"/v1/streams/{url.split('/')[-3]}/takedown"
    assert cluster.send_request("POST", path, as_operator=True).status == 204
    for name in ("audio0-0-0.m4s", "audio0-0-3.m4s", "video-0-3.m4s", "video.mp4", "audio0.mp4",
                 "audio0.m3u8", "text0.vtt", "text0.webvtt", "manifest.mpd"):
        assert follow_redirect(url + name).json()["reason"] == "stream_taken_down", name


def test_a_slow_reader_gets_every_frame(cluster):
    url = get_directory_url(cluster, "dubbed", "slow")
    location = urlsplit(send_request("GET", url + "video-0-0.m4s").headers["Location"])
    with contextlib.closing(http.client.HTTPConnection(location.netloc)) as connection:
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        connection.sock.settimeout(30)
        connection.sock.connect((location.hostname, location.port))
        connection.request("GET", f"{location.path}?{location.query}")
        body = connection.getresponse().read()
    data = send_request("GET", url + "video.mp4").body + body
    result = subprocess.run("ffmpeg -v error -xerror -i - -f framemd5 -".split(), input=data,
                            capture_output=True, check=True)
    assert result.stdout.count(b"\n0,") == 50


def test_audio_without_its_video_is_limited(cluster):
    url = get_directory_url(cluster, "dubbed", "limited")
    path = url[url.index("/v1/"):] + "audio0-0-1.m4s"
    assert cluster.send_request("GET", path).status == 200
    wait_until(lambda: any(cluster.send_request("GET", path).status == 503 for _ in range(40)))


def test_invalid_requests_are_refused(cluster):
    for url, word in ((get_dash_url(cluster, "title-0", "invalid"), "synthetic"),
                      (get_master_url(cluster, "dubbed", "invalid", "&container=x"), "container")):
        response = send_request("GET", url)
        assert response.status == 400 and word in response.json()["detail"]
    assert list_events(cluster, "invalid") == []
    url = get_directory_url(cluster, "dubbed", "invalid")
    for name in ("audio2.mp4", "text1.vtt", "text0.mp4", "video.vtt", "video", "video-0-4.m4s",
                 "audio0-0-4.m4s", "audio12-0-0.m4s", "text0-0-0.m4s", "..%2Fvideo.mp4"):
        assert send_request("GET", url + name).status == 404, name
    assert send_request("GET", url.replace("/cmaf/", "0/cmaf/") + "video.mp4").status == 404
