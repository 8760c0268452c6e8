"""The viewer page's tokens and permanent refusals, in Chromium."""

import contextlib
from urllib.parse import quote

from media_support import generate_clip, run_ingest
from site_support import Site, sign_viewer_token

REFUSE_SEEKS_SCRIPT = """
    const sendRequest = fetch;
    window.fetch = async (url, options) => options.body?.includes("position_s")
        ? Response.json({reason: "title_damaged"}, {status: 500}) : sendRequest(url, options);
"""


def test_token_of_a_viewer_that_is_not_ascii_plays(browser, tmp_path):
    viewer = "josé-Ω"
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack)
        site.start_nodes()
        site.run_command("ingest", generate_clip(tmp_path / "film.mp4", 4),
                         "--work-directory", tmp_path / "ingest")
        token = sign_viewer_token(site.read_secret("viewer_key"), viewer)
        # The site has its own certificate authority.
        browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
        browser.get(f"{site.url}/#title=film&viewer_token={quote(token)}")
        browser.find_match("#play").click()
        browser.wait_for_playback_past(0)


def test_damaged_title_is_not_retried_as_a_lack_of_capacity(cluster, browser, tmp_path):
    run_ingest(cluster, generate_clip(tmp_path / "film.mp4", 40))
    browser.play_title(cluster, "film", "damaged")
    browser.wait_for_playback_past(0)
    browser.execute_script(REFUSE_SEEKS_SCRIPT)
    browser.seek_to_position(35)
    browser.wait_for_text("#message", "This title is damaged")
