"""Availability windows, territories and entitlements, in a cluster of two shards with TLS."""

import contextlib
import datetime
import hmac
import http.client
import json
import re
import shutil
import time
from urllib.parse import quote, urlsplit

import pytest

from api_support import get_reason, write_trace
from harness import Response, run_wavelength, wait_until
from media_support import generate_clip
from site_support import Site, sign_viewer_token

INSIDE, OUTSIDE, PROXY = "127.255.1.1", "127.255.2.1", "127.255.3.1"
FUTURE, PAST = "2099-01-01T01:00:00+01:00", "2001-01-01T00:00:00Z"
REGIONS = ("north", "south")
# A leader or a standby of each shard, and a relay of each region.
NODES = ("controller-0", "controller-1", "controller-2", "relay-0", "relay-1")


def trust_proxy(text):
    text = re.sub(r"(?m)^trusted_proxies = .*\n", "", text)
    return text.replace("[http]", f'[http]\ntrusted_proxies = ["{PROXY}"]')


def configure_rights(text):
    text = re.sub(r"(?ms)^\[\[region\]\].*?(?=^\[)", "", text)
    regions = iter(REGIONS)
    text = re.sub(r"(?m)^region = .*", lambda _: f'region = "{next(regions)}"', text)
    text = re.sub(r"(?m)^shard = .*\n", "", text)
    text = text.replace('name = "controller-2"', 'name = "controller-2"\nshard = 1')
    return trust_proxy(text) + """
        [[region]]
        name = "north"
        [[region]]
        name = "south"
        shard = 1
        [[territory]]
        name = "home"
        subnet_file = "home.txt"
        [[territory]]
        name = "this_host-1"
        subnets = ["127.0.0.1"]
        """


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path_factory.mktemp("rights"), stack,
                    {"store": 1, "controller": 3, "origin": 1, "relay": 2})
        (site.directory / "home.txt").write_text("127.255.1.0/24\n")
        site.edit_configuration(configure_rights)
        site.start_nodes()
        yield site


def ingest_title(site, title, *options, frame_count=2500, check=True):
    trace = write_trace(site.root / f"{title}.csv", frame_count)
    return site.run_command("ingest", trace, "--work-directory", site.root / "ingest", *options,
                            check=check)


def ingest_subtitled_clip(site, title, *options):
    (site.root / f"{title}.en.srt").write_text("1\n00:00:00,100 --> 00:00:00,900\nHello\n")
    site.run_command("ingest", generate_clip(site.root / f"{title}.mp4", 2),
                     "--work-directory", site.root / "ingest", *options)


def send_from(site, address, url, method="GET", body=None, headers=None, token=None):
    """Sends a request from the loopback `address`. Reads at most 64 KiB of the response."""
    token = token or sign_viewer_token(site.read_secret("viewer_key"), f"viewer-{time.time()}")
    host = urlsplit(url).netloc
    with contextlib.closing(http.client.HTTPSConnection(
            host, timeout=30, source_address=(address, 0), context=site.context)) as connection:
        connection.request(method, url.split(host, 1)[1], body and json.dumps(body),
                           {"Authorization": f"Bearer {token}"} | (headers or {}))
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read(1 << 16))


def request_play(site, address, title, node="controller-0", region="north", fields=None, **options):
    body = {"title": title, "buffer_bytes": 4 << 20} | ({"region": region} if region else {})
    body |= fields or {}

    def send_play():
        response = send_from(site, address, site.get_url(node) + "/v1/streams", "POST", body,
                             **options)
        return response.status not in (202, 503) and response
    return wait_until(send_play)


def list_title_ids(site, address, node, query="", **options):
    page = send_from(site, address, f"{site.get_url(node)}/v1/titles{query}", **options).json()
    assert page["total_count"] == len(page["titles"])
    return [title["id"] for title in page["titles"]]


def check_title_is_refused(site, address, title, expected, **options):
    version = site.send_request("GET", f"/v1/titles/{title}",
                                token=site.read_secret("operator_token")).json()["version"]
    for node in NODES:
        for region in REGIONS:
            response = request_play(site, address, title, node, region, **options)
            assert get_reason(response) == expected
        for path in ("", "/schedule", "/subtitles/en.vtt", f"/subtitles/en.vtt?version={version}",
                     "/stream.ts?region=north", "/stream.ts?region=south&territory=home",
                     "/master.m3u8?region=north"):
            url = f"{site.get_url(node)}/v1/titles/{title}{path}"
            assert get_reason(send_from(site, address, url, **options)) == expected, url
        for query in ("", f"?q={title}"):
            assert title not in list_title_ids(site, address, node, query, **options)


def test_window_applies_to_every_url_and_changes_without_a_file(site):
    ingest_title(site, "premiere", "--available-from", FUTURE)
    ingest_title(site, "premiere", frame_count=2600)
    check_title_is_refused(site, INSIDE, "premiere", (403, "title_not_yet_available"))
    site.run_command("pin", "premiere")
    page = site.send_request("GET", "/v1/titles?q=premiere",
                             token=site.read_secret("operator_token")).json()
    assert page["titles"][0]["available_from"] == "2099-01-01T00:00:00Z"

    site.run_command("ingest", "--title", "premiere", "--available-from", "none")
    for region in REGIONS:
        assert request_play(site, OUTSIDE, "premiere", region=region).status == 201
    site.run_command("ingest", "--title", "premiere", "--available-until", PAST)
    check_title_is_refused(site, INSIDE, "premiere", (410, "title_expired"))
    site.run_command("pin", "premiere", "--undo")
    wait_until(lambda: {"title_not_yet_available", "title_expired"} <= {
        event["reason"] for event in site.list_events("--type", "refusal")})
    wait_until(lambda: ("rights", "title_expired", INSIDE) in {
        (event["token"], event.get("reason"), event.get("address"))
        for event in site.list_events("--type", "token_refusal")})
    token_file = site.root / "viewer_token"
    token_file.write_text(sign_viewer_token(site.read_secret("viewer_key"), "box"))
    player = site.run_command("play", "premiere", "--output", "/dev/null", "--viewer-token-file",
                              token_file, check=False)
    assert player.returncode == 1 and "was available until" in player.stderr
    events = site.list_events("--viewer", "box")
    assert {event["reason"] for event in events} == {"title_expired"}
    assert len(events) <= 2  # A play can be hedged, but is not repeated.


def test_viewer_finishes_after_the_window_but_cannot_start_again(site):
    ingest_title(site, "ending")
    stream = request_play(site, INSIDE, "ending").json()
    now = datetime.datetime.now(datetime.timezone.utc)
    site.run_command("ingest", "--title", "ending", "--available-until", now.isoformat())
    assert get_reason(request_play(site, INSIDE, "ending")) == (410, "title_expired")
    url = f"{site.url}/v1/streams/{stream['id']}"
    assert send_from(site, INSIDE, url, "PATCH", {"position_s": 50}).status == 200
    site.run_command("ingest", "--title", "ending", "--available-until", PAST)
    wait_until(lambda: send_from(site, INSIDE, url + "/heartbeat", "POST").status == 410)
    assert site.list_events("--stream", stream["id"][:16], "--type", "stream")[-1]["cause"] == (
        "title_expired")


def test_territory_applies_to_every_url_and_only_a_trusted_proxy_states_an_address(site):
    ingest_subtitled_clip(site, "match", "--territories", "home")
    expected = (403, "outside_territory")
    check_title_is_refused(site, OUTSIDE, "match", expected, headers={"X-Forwarded-For": INSIDE})
    check_title_is_refused(site, PROXY, "match", expected,
                           headers={"X-Forwarded-For": f"{INSIDE}, {OUTSIDE}"})
    for node, region in zip(NODES, REGIONS * 3):
        for address, headers in ((INSIDE, {}), (PROXY, {"X-Forwarded-For": INSIDE})):
            stream = request_play(site, address, "match", node, region, headers=headers).json()
            send_from(site, OUTSIDE, f"{site.url}/v1/streams/{stream['id']}", "DELETE")
            assert "match" in list_title_ids(site, address, node, headers=headers)
            url = f"{site.get_url(node)}/v1/titles/match/subtitles/en.vtt"
            assert b"Hello" in send_from(site, address, url, headers=headers).body


def test_urls_of_a_stream_give_no_media_outside_the_territory(site):
    ingest_title(site, "shared", "--territories", "home")
    stream = request_play(site, INSIDE, "shared").json()
    stream_url = f"{site.url}/v1/streams/{stream['id']}"
    location = send_from(site, INSIDE, stream["media_url"]).headers["Location"]
    for request in ((stream_url,), (stream_url, "PATCH", {"position_s": 5}), (location,),
                    (stream_url, "PATCH", {"paused": False}), (stream["media_url"],),
                    (stream["media_url"], "GET", None, {"Range": "bytes=0-1"})):
        assert get_reason(send_from(site, OUTSIDE, *request)) == (403, "outside_territory"), request
    assert send_from(site, OUTSIDE, location.removesuffix("home")).status == 403
    assert len(send_from(site, INSIDE, location).body) == 1 << 16

    url = f"{site.url}/v1/titles/shared/stream.ts?region=north"
    headers = {"User-Agent": "libmpv"}
    redirect = wait_until(lambda: (reply := send_from(site, INSIDE, url, headers=headers)).status
                          == 302 and reply)
    assert "length=" in redirect.headers["Location"]
    headers["Cookie"] = redirect.headers["Set-Cookie"].split(";")[0]
    for offset in (0, 1000):
        response = send_from(site, OUTSIDE, url, headers=headers | {"Range": f"bytes={offset}-"})
        assert get_reason(response) == (403, "outside_territory")


def test_each_segment_request_gets_the_answer_for_its_own_address(site):
    ingest_title(site, "segmented", "--territories", "home,this_host-1")
    stream = request_play(site, INSIDE, "segmented", fields={"format": "hls"}).json()
    playlist_url = send_from(site, INSIDE, stream["manifest_url"]).body.decode().split()[-1]
    segment_url = playlist_url.replace("media.m3u8", "{}.ts").format

    def fetch_segment(address, index):
        response = send_from(site, address, segment_url(index))
        while response.status == 302:
            response = send_from(site, address, response.headers["Location"])
        return response
    assert fetch_segment(INSIDE, 0).status == 200
    for url in (segment_url(1), segment_url(9), playlist_url, stream["manifest_url"]):
        assert get_reason(send_from(site, OUTSIDE, url)) == (403, "outside_territory"), url
    wait_until(lambda: [event["reason"] for event in site.list_events(
        "--stream", stream["id"][:16], "--type", "refusal")] == ["outside_territory"] * 4)
    location = send_from(site, INSIDE, segment_url(1)).headers["Location"]
    assert get_reason(send_from(site, OUTSIDE, location)) == (403, "outside_territory")
    assert fetch_segment("127.0.0.1", 2).status == 200  # The title's other territory.
    site.run_command("ingest", "--title", "segmented", "--available-until", PAST)
    wait_until(lambda: fetch_segment(INSIDE, 2).status == 410)


def test_refused_replacement_leaves_the_former_stream(site):
    ingest_title(site, "episode-1")
    ingest_title(site, "episode-2", "--available-from", FUTURE, "--territories", "home")
    stream_id = request_play(site, INSIDE, "episode-1").json()["id"]
    for address, reason in ((INSIDE, "title_not_yet_available"), (OUTSIDE, "outside_territory")):
        response = request_play(site, address, "episode-2", fields={"replaces_stream": stream_id})
        assert get_reason(response) == (403, reason)
    assert send_from(site, INSIDE, f"{site.url}/v1/streams/{stream_id}").status == 200


def test_token_permits_only_its_titles(site):
    ingest_title(site, "Été")
    ingest_subtitled_clip(site, "other")
    claims = f"news,{quote('Été')}:subscriber.{int(time.time()) + 3600}"
    signature = hmac.new(site.read_secret("viewer_key").encode(), f"entitlement:{claims}".encode(),
                         "sha256").hexdigest()[:32]
    token = f"{claims}.{signature}"
    assert request_play(site, OUTSIDE, "Été", token=token).status == 201
    for node in NODES:
        assert get_reason(request_play(site, OUTSIDE, "other", node, token=token)) == (
            403, "not_entitled")
        for path in ("stream.ts", "subtitles/en.vtt"):
            url = f"{site.get_url(node)}/v1/titles/other/{path}"
            assert get_reason(send_from(site, OUTSIDE, url, token=token)) == (403, "not_entitled")
    assert request_play(site, OUTSIDE, "other", token=token.replace("news", "other")).status == 401
    assert site.list_events("--viewer", "subscriber", "--type", "refusal")[0]["reason"] == (
        "not_entitled")


@pytest.mark.parametrize("option, value, message", [
    ("--territories", "hmoe", 'no [[territory]] named "hmoe"; it has home, this_host-1'),
    ("--territories", "", "neither a list of territory names"),
    ("--available-from", "2099-01-01T20:15", "has no UTC offset"),
    ("--available-until", "", "neither an ISO 8601 time")])
def test_invalid_rights_publish_nothing(site, option, value, message):
    result = ingest_title(site, "invalid", option, value, check=False)
    assert result.returncode != 0 and message in result.stderr, result.stderr
    assert get_reason(request_play(site, INSIDE, "invalid")) == (404, "unknown_title")


def test_reload_replaces_the_addresses_unless_the_file_is_invalid(site):
    ingest_title(site, "moved", "--territories", "home")
    url = f"{site.url}/v1/titles/moved"
    path = site.get_machine_directory("controller-0") / "home.txt"
    path.write_text(f"{OUTSIDE}\nHome\n")
    site.reload_node("controller-0", "home.txt: line 2")
    assert [send_from(site, address, url).status for address in (INSIDE, OUTSIDE)] == [200, 403]
    path.write_text(f"{OUTSIDE}\n")
    site.reload_node("controller-0")
    assert [send_from(site, address, url).status for address in (INSIDE, OUTSIDE)] == [403, 200]
    site.install_files("controller-0")
    site.reload_node("controller-0")


def test_node_does_not_start_without_its_territory_file(site):
    for name in ("controller-1", "relay-0"):
        directory = shutil.copytree(site.get_machine_directory(name), site.root / f"copy-{name}")
        (directory / "home.txt").unlink()
        result = run_wavelength(site.nodes[name]["role"], "--name", name,
                                "--config", directory / "cluster.toml", check=False)
        assert result.returncode == 1 and 'territory "home"' in result.stderr, result.stderr


def test_stream_limit_counts_the_addresses_that_a_trusted_proxy_states(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack, {"store": 1, "controller": 2, "origin": 1, "relay": 1})
        site.edit_configuration(lambda text: re.sub(
            r"max_streams_per_viewer = \d+", "max_streams_per_viewer = 1",
            trust_proxy(text).replace('viewer_token_key_file = "viewer_key"', "")))
        site.start_nodes()
        ingest_title(site, "film")
        for node, address, forwarded_address, expected_status in (
                ("controller-0", PROXY, "192.0.2.1", 201),
                ("controller-1", PROXY, "192.0.2.2", 201),
                ("relay-0", PROXY, "192.0.2.3", 201), ("relay-0", PROXY, "192.0.2.1", 429),
                ("relay-0", OUTSIDE, "192.0.2.4", 201), ("controller-0", OUTSIDE, "192.0.2.5", 429),
                ("relay-0", PROXY, "unknown", 400)):
            response = request_play(site, address, "film", node, region=None,
                                    headers={"X-Forwarded-For": forwarded_address})
            assert response.status == expected_status, (node, forwarded_address, response.body)


def test_library_and_viewer_page_play_inside_a_territory(site, browser):
    ingest_subtitled_clip(site, "local", "--territories", "home,this_host-1")
    token = sign_viewer_token(site.read_secret("viewer_key"), "resident")
    (site.root / "viewer_token").write_text(token)
    site.run_command("play", "local", "--output", site.root / "local.ts",
                     "--viewer-token-file", site.root / "viewer_token")
    assert (site.root / "local.ts").stat().st_size > 10_000
    browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    browser.get(f"{site.url}/#title=local&viewer_token={token}")
    browser.find_match("#play").click()
    browser.wait_for_playback_past(0)


def test_viewer_page_explains_an_embargo_and_a_territory(site, browser):
    browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    for title, options, text in (("early", ("--available-from", FUTURE), "not available yet"),
                                 ("abroad", ("--territories", "home"), "where you are")):
        ingest_title(site, title, *options)
        browser.get(f"{site.url}/#title={title}")
        browser.wait_for_text("body", text)
