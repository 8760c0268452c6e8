"""The console's commands act once, on the target that the operator saw, and state their outcome."""

import json

import pytest
from api_support import get_status
from harness import Cluster, wait_until
from monitoring_support import make_load_scenario, run_load
from selenium.webdriver import Keys

# Records the commands that the page sends, and lets a test change statuses and commands' replies.
INTERCEPT_SCRIPT = """
    const sendRequest = fetch;
    Object.assign(window, {commands: [], replies: [], statusCount: 0, changeStatus() {}});
    window.fetch = async (url, options) => {
      if (options.method) {
        commands.push(`${options.method} ${url.split("/v1/")[1]}`);
        const reply = replies.length > 1 ? replies.shift() : replies[0];
        if (reply === "lost") throw new TypeError("Failed to fetch");
        if (reply) return Response.json(reply, {status: reply.status});
      }
      const response = await sendRequest(url, options);
      if (!url.includes("v1/resources?") || !response.ok) return response;
      const status = await response.json();
      changeStatus(status);
      ++statusCount;
      return Response.json(status);
    };
"""
READ_COMMAND_SCRIPT = "return document.elementFromPoint(...arguments).ariaLabel"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    scenario = make_load_scenario(24, relay_count=4)
    with Cluster(tmp_path_factory.mktemp("cluster"), scenario) as loaded_cluster:
        with run_load(loaded_cluster, 24):
            yield loaded_cluster


@pytest.fixture
def console(cluster, browser):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": INTERCEPT_SCRIPT})
    browser.set_window_size(1400, 3000)
    browser.open_console(cluster)
    # The problems, and so the positions of the tables, depend on the machine's load.
    change_status(browser, "")
    yield browser
    for setting in get_status(cluster)["settings"]:
        cluster.run_command(setting["kind"], setting["target"], "--undo")


def wait_for_statuses(browser, count):
    expected_count = browser.execute_script("return statusCount") + count
    wait_until(lambda: browser.execute_script("return statusCount") >= expected_count)


def change_status(browser, statements):
    """Applies JavaScript `statements` to each later `status`, and waits until one is shown."""
    browser.execute_script(f"changeStatus = status => {{ status.problems = []; {statements} }}")
    wait_for_statuses(browser, 2)


def aim_at_button(browser, selector):
    """Moves the pointer to a button. Returns the point, and the summary of the command there."""
    def move_pointer():
        point = browser.execute_script("""
            const {x, y, width, height} = document.querySelector(arguments[0])
                ?.getBoundingClientRect() ?? {};
            return width && [x + width / 2, y + height / 2]""", selector)
        if point:
            browser.send_mouse_event("mouseMoved", point)
        return point
    x, y = wait_until(move_pointer)
    # The operator sees the button for two update intervals before the pointer stops.
    wait_for_statuses(browser, 3)
    point = (x + 1, y)
    browser.send_mouse_event("mouseMoved", point)
    return point, browser.execute_script(READ_COMMAND_SCRIPT, *point)


def list_commands(browser):
    return list(dict.fromkeys(browser.execute_script("return commands")))


def list_settings(cluster):
    return [setting["name"] for setting in get_status(cluster)["settings"]]


def rank_first(relay):
    return f"""for (const resource of status.resources)
                 resource.demand_fraction = resource.node === "{relay}" ? 0.9 : 0.1;"""


def test_rows_keep_their_order_under_the_pointer(cluster, console):
    change_status(console, rank_first("relay-1"))
    point, summary = aim_at_button(console, "#resource-rows button")
    assert summary == "Drain relay-1"
    change_status(console, rank_first("relay-2"))
    assert "10%" in console.read_text("#resource-rows tr")
    console.click_point(point)
    assert wait_until(lambda: list_settings(cluster)) == ["drain relay-1"]

    console.send_mouse_event("mouseMoved", (0, 0))
    wait_until(lambda: console.read_text("#resource-rows tr").startswith("relay-2/"))


def test_keyboard_focus_keeps_its_command(cluster, console):
    change_status(console, rank_first("relay-1"))
    console.find_match("#resource-rows a").send_keys(Keys.TAB)
    change_status(console, rank_first("relay-2"))
    console.switch_to.active_element.send_keys(Keys.ENTER)
    assert wait_until(lambda: list_settings(cluster)) == ["drain relay-1"]


def test_double_click_sends_one_command_and_its_result_moves_no_button(cluster, console):
    change_status(console, rank_first("relay-1"))
    point, _ = aim_at_button(console, "#resource-rows tr:nth-child(4) button")
    table_position = console.find_match("#resource-rows").location
    console.click_point(point)
    console.wait_for_text("#command-result", "recorded")
    assert console.find_match("#resource-rows").location == table_position
    wait_until(lambda: "Undo" in (console.execute_script(READ_COMMAND_SCRIPT, *point) or ""))
    console.click_point(point, click_count=2)
    assert len(list_commands(console)) == 1


def test_undo_that_replaces_another_under_the_pointer_needs_a_second_click(cluster, console):
    for relay in ("relay-1", "relay-2"):
        cluster.run_command("cap", f"{relay}/egress", "900Mb/s")
    change_status(console, "")
    point, summary = aim_at_button(console, "#setting-rows button")
    assert summary == "Undo cap of relay-1/egress"
    console.click_point(point)
    wait_until(lambda: console.execute_script(READ_COMMAND_SCRIPT, *point)
               == "Undo cap of relay-2/egress")
    console.click_point(point)
    assert list_commands(console) == ["DELETE settings/cap/relay-1%2Fegress"]
    console.wait_for_text("#command-result", "Undo cap of relay-2/egress: not sent")
    console.click_point(point)
    wait_until(lambda: list_settings(cluster) == [])


def test_button_that_a_new_problem_moves_under_the_pointer_is_not_sent(console):
    change_status(console, rank_first("relay-1"))
    point, summary = aim_at_button(console, "#resource-rows tr:nth-child(4) button")
    # As a problem that is one row high would.
    console.execute_script("""
        const {height} = document.querySelector("#resource-rows tr").getBoundingClientRect();
        document.querySelector("#totals").style.paddingBottom = `${height}px`""")
    assert console.execute_script(READ_COMMAND_SCRIPT, *point) == "Drain relay-1" != summary
    console.click_point(point)
    assert list_commands(console) == []


def test_result_covers_no_button_that_the_keyboard_selects(console):
    console.execute_script(f"replies = {json.dumps([UNAVAILABLE])}")
    change_status(console, rank_first("relay-1"))
    console.set_window_size(1400, 600)
    console.find_match("#resource-rows button").send_keys(Keys.ENTER)
    console.wait_for_text("#command-result", "the outcome is unknown")
    assert console.execute_script("""
        const button = document.querySelector("#resource-rows tr:nth-child(4) button");
        scrollBy(0, button.getBoundingClientRect().bottom - innerHeight + 8);
        button.focus();
        const {x, y, width, height} = button.getBoundingClientRect();
        return document.elementFromPoint(x + width / 2, y + height / 2) === button""")


PARTIAL = {"status": 503, "reason": "not_leader", "outcome": "partial", "detail": "shard 0: down"}
UNAVAILABLE = {"status": 503, "reason": "store_unavailable", "detail": "the store is slow"}
REFUSAL = {"status": 404, "reason": "not_found", "detail": "no such node"}


@pytest.mark.parametrize("replies, expected", [
    ([PARTIAL, "lost"], "only partly in force. Repeat it (shard 0: down)"),
    ([UNAVAILABLE], "the outcome is unknown"),
    (["lost", REFUSAL], "the outcome is unknown"),
    ([REFUSAL], "failed: no such node")])
def test_outcome_is_stated(console, replies, expected):
    console.execute_script(f"replies = {json.dumps(replies)}")
    change_status(console, rank_first("relay-1"))
    console.find_match("#resource-rows button").send_keys(Keys.ENTER)
    console.wait_for_text("#command-result", expected)
