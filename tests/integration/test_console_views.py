"""The console's views agree with the API."""

import datetime

import pytest
from api_support import CATALOG, admit_stream, get_status, list_events
from harness import wait_until
from monitoring_support import wait_for_problem
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

RATE_UNITS = {"b/s": 1, "kb/s": 10**3, "Mb/s": 10**6}
# Exposes each chart as charts[ID of its container].
EXPOSE_CHARTS_SCRIPT = """
    window.charts = {};
    addEventListener("DOMContentLoaded", () => {
      uPlot = new Proxy(uPlot, {
        construct: (target, values) => (charts[values[2].id] = new target(...values))});
    });
"""


def open_charts(cluster, browser, fragment, chart_id):
    browser.execute_cdp_cmd(
        "Page.addScriptToEvaluateOnNewDocument", {"source": EXPOSE_CHARTS_SCRIPT})
    browser.open_console(cluster)
    browser.open_console(cluster, fragment)
    wait_until(lambda: browser.execute_script(
        "return charts[arguments[0]]?.data[0]?.length", chart_id))


def read_rates(browser, chart_id, x):
    """The legend's rate of each series with the cursor at `x`; None where it has none."""
    texts = browser.execute_script("""
        const chart = charts[arguments[0]];
        chart.setCursor({left: chart.valToPos(arguments[1], "x"), top: 10});
        return [...chart.root.querySelectorAll(".u-value")].map(cell => cell.textContent)""",
                                   chart_id, x)
    return [float(text.split()[0]) * RATE_UNITS[text.split()[1]] if text else None
            for text in texts[1:]]


def test_schedule_readout_is_the_rate_at_the_pointer(cluster, browser):
    open_charts(cluster, browser, "view=title&title=title-1", "schedule")
    path = browser.find_match("#schedule-menu").get_attribute("value")
    schedule = cluster.send_request("GET", "/" + path).json()
    for series_index, points in enumerate((schedule["keyframes"], schedule["points"])):
        for (start, start_offset), (end, end_offset) in zip(points, points[1:]):
            if end > start:
                rate = read_rates(browser, "schedule", end - (end - start) / 10)[series_index]
                expected = 8 * (end_offset - start_offset) / (end - start)
                assert rate == pytest.approx(expected, rel=0.01)


def test_curve_readout_has_no_rate_below_the_smallest_buffer(start_cluster, browser):
    cluster = start_cluster({"catalog": CATALOG | {"mean_rate": "8 Mb/s"}})
    title = cluster.send_request("GET", "/v1/titles/title-1").json()
    first_points = [rendition["curve"][0] for rendition in title["renditions"]]
    smallest = min(point["buffer_bytes"] for point in first_points)
    expected = [pytest.approx(point["rate_bps"], rel=0.01)
                if point["buffer_bytes"] == smallest else None for point in first_points]
    assert None in expected
    open_charts(cluster, browser, "view=title&title=title-1", "curves")
    assert read_rates(browser, "curves", smallest * 1.01) == expected


@pytest.mark.parametrize("token_length", [5, 16380, 300000])
def test_wrong_token_leads_to_the_sign_in_form(cluster, browser, token_length):
    browser.get(f"{cluster.url}/console#view=title&title=title-1&token={'x' * token_length}")
    browser.wait_for_text("#error", "The token was refused")
    browser.find_match("#token").send_keys(cluster.operator_token + "\n")
    browser.wait_for_text("#title-commands", "Take down")


def test_title_page_and_list_follow_a_takedown(cluster, browser):
    browser.open_console(cluster, "view=title-search")
    browser.wait_for_text("#title-search small", "10 titles")
    for options, label, summary in (([], "Undo takedown", "9 titles"),
                                    (["--undo"], "Take down", "10 titles")):
        browser.open_console(cluster, "view=title&title=title-3")
        cluster.run_command("takedown", "title-3", *options)
        wait_until(lambda: cluster.send_request("GET", "/v1/titles").json()["total_count"]
                   == int(summary.split()[0]))
        browser.wait_for_text("#title-commands", label)
        browser.find_element(By.LINK_TEXT, "Titles").click()
        browser.wait_for_text("#title-search small", summary)


def test_events_until_a_minute_include_that_minute(cluster, browser):
    admit_stream(cluster, viewer="minute")
    event = wait_until(lambda: list_events(cluster, "--viewer", "minute"))[0]
    minute = datetime.datetime.fromisoformat(event["time"]).astimezone().strftime("%Y-%m-%dT%H:%M")
    browser.open_console(cluster, f"view=events&viewer=minute&since={minute}&until={minute}")
    browser.wait_for_text("#event-rows", "play")


def test_drained_and_stopped_relay_offers_the_undo(start_cluster, browser):
    cluster = start_cluster()
    cluster.run_command("drain", "relay-2")
    cluster.run_command("fault", "kill", "relay-2")
    browser.open_console(cluster, "view=resource&name=relay-2/egress")
    browser.wait_for_text("#resource-summary", "down")
    assert browser.read_text("#resource-commands") == "Undo drain"


def test_unknown_limit_and_missing_shard_are_stated(start_cluster, browser):
    cluster = start_cluster(
        {"catalog": CATALOG, "topology": {"relay_count": 4, "region_count": 2, "shard_count": 2}})
    link = wait_until(lambda: [resource for resource in get_status(cluster)["resources"]
                               if "shared_link" in resource])[0]
    assert not link["shared_link"]["has_known_limit"]
    open_charts(cluster, browser, f"view=resource&name={link['name']}", "history")
    assert "limit unknown" in browser.read_text("#resource-summary")
    for chart_id, series_index in (("history", 1), ("history", 3), ("forecast", 1)):
        values = browser.execute_script(f"return charts.{chart_id}.data[{series_index}]")
        assert set(values) <= {None}

    for name in ("controller-2", "controller-3"):
        cluster.run_command("fault", "kill", name)
    wait_for_problem(cluster, "shard_unreachable", "shard-1")
    browser.open_console(cluster, "view=resource&name=origin-0/egress")
    browser.wait_for_text("#resource", "lack the share of shard 1")
    browser.open_console(cluster, "view=resource&name=relay-0/egress")
    browser.wait_for_text("#resource", "Drain")
    assert "lack" not in browser.read_text("#resource")


def test_drained_relay_of_a_shard_without_a_leader_is_not_called_stopped(start_cluster, browser):
    cluster = start_cluster(
        {"catalog": CATALOG, "topology": {"relay_count": 4, "region_count": 2, "shard_count": 2}})
    for name in ("relay-0", "relay-3"):
        cluster.run_command("drain", name)
    browser.open_console(cluster)
    browser.wait_for_text("#setting-rows", "relay-3 0 streams left")
    for name in ("controller-2", "controller-3"):
        cluster.run_command("fault", "kill", name)
    browser.wait_for_text("#setting-rows", "progress unknown")
    assert "stopped" not in browser.read_text("#setting-rows")


def test_title_page_follows_the_damage_of_its_replicas(cluster, browser):
    browser.open_console(cluster, "view=title&title=title-2")
    browser.wait_for_text("#title-summary", "title-2")
    browser.execute_script("""
        const sendRequest = fetch;
        window.fetch = async (url, options) => {
          const response = await sendRequest(url, options);
          if (!url.endsWith("titles/title-2")) return response;
          return Response.json(
              {...await response.json(), origins: ["origin-1"], damaged_origins: ["origin-0"]});
        };""")
    browser.wait_for_text("#title-summary", "on origin-0 (damaged), origin-1")


def amend_replies(browser, url_part, statement):
    """Runs `statement` on the JSON `body` of each later reply whose URL contains `url_part`."""
    browser.execute_script("""
        const sendRequest = fetch;
        window.fetch = async (url, options) => {
          const response = await sendRequest(url, options);
          if (!url.includes(arguments[0])) return response;
          const body = await response.json();
          %s;
          return Response.json(body);
        };""" % statement, url_part)


def test_title_page_draws_the_charts_of_a_new_version(cluster, browser):
    open_charts(cluster, browser, "view=title&title=title-2", "curves")
    amend_replies(browser, "titles/title-2",
                  "body.version = 'new'; body.renditions = body.renditions?.slice(0, 1)")
    wait_until(lambda: browser.execute_script("return charts.curves.series.length") == 2)
    assert len(browser.find_elements(By.CSS_SELECTOR, "#curves .uplot")) == 1


def test_event_search_tells_pending_failed_and_empty_apart(cluster, browser):
    def read_placeholder():
        return browser.execute_script(
            "return getComputedStyle(document.querySelector('#event-rows'), '::after').content")

    browser.open_console(cluster, "view=events&viewer=nobody")
    wait_until(lambda: read_placeholder() == '"None"')
    browser.execute_script("window.fetch = () => new Promise(done => window.answer = done)")
    browser.find_match("#event-filters button").click()
    wait_until(lambda: read_placeholder() == '"Searching…"')
    browser.execute_script("answer(Response.json({}, {status: 400}))")
    wait_until(lambda: read_placeholder() == '"The search failed"')


def test_edited_stream_field_removes_the_button_that_ends_a_stream(cluster, browser):
    browser.open_console(cluster, "view=events&stream=0123456789abcdef")
    browser.wait_for_text("#stream-commands", "End this stream")
    browser.find_match("input[name=stream]").send_keys("0")
    assert browser.read_text("#stream-commands") == ""


def test_table_under_the_pointer_names_the_fuller_resources_that_it_hides(cluster, browser):
    browser.open_console(cluster)
    ActionChains(browser).move_to_element(browser.find_match("#resource-rows td")).perform()
    amend_replies(browser, "v1/resources", """body.resources.push(...Array.from(
        {length: 15}, (_, index) => ({...body.resources.find(resource => resource.node),
                                      name: `added-${index}`, demand_fraction: 0.99})))""")
    browser.wait_for_text("#hidden-resources", "added-14 (99%)")


def test_drain_lists_the_viewers_that_it_waits_for(start_cluster, browser):
    cluster = start_cluster({"catalog": CATALOG, "topology": {"relay_count": 1}})
    admit_stream(cluster, viewer="remaining")
    cluster.send_request("PUT", "/v1/settings/drain/relay-0", as_operator=True)
    browser.open_console(cluster)
    browser.wait_for_text("#setting-rows", "1 stream left: remaining")


def test_command_that_misses_a_shard_is_not_reported_as_failed(start_cluster, browser):
    cluster = start_cluster(
        {"catalog": CATALOG, "topology": {"relay_count": 4, "region_count": 2, "shard_count": 2}})
    browser.open_console(cluster, "view=title&title=title-1")
    browser.wait_for_text("#title-commands", "Take down")
    for name in ("controller-2", "controller-3"):
        cluster.run_command("fault", "kill", name)
    browser.find_match("button[aria-label='Take down title-1']").click()
    browser.switch_to.alert.accept()
    result = browser.find_match("#command-result .warning, #command-result .failure").text
    assert "only partly in force" in result or "the outcome is unknown" in result
    assert "takedown title-1" in [setting["name"] for setting in get_status(cluster)["settings"]]
