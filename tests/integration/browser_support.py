"""Drives the pages in Chromium. conftest.py has the `browser` fixture."""

import os
import shutil

from harness import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By


class Browser(webdriver.Chrome):
    def find_match(self, selector):
        """Waits for a visible element."""
        return wait_until(lambda: self.execute_script(
            "return [...document.querySelectorAll(arguments[0])].find(e => e.checkVisibility())",
            selector))

    def read_text(self, selector):
        """Empty if the element is hidden."""
        return self.find_element(By.CSS_SELECTOR, selector).text

    def wait_for_text(self, selector, text):
        wait_until(lambda: text in self.read_text(selector))

    def send_mouse_event(self, event_type, point, **fields):
        self.execute_cdp_cmd(
            "Input.dispatchMouseEvent", {"type": event_type, "x": point[0], "y": point[1]} | fields)

    def click_point(self, point, click_count=1):
        """Clicks whatever is at `point` of the viewport. The second of a double click has 2."""
        for event_type in ("mousePressed", "mouseReleased"):
            self.send_mouse_event(event_type, point, button="left", clickCount=click_count)

    def read_video(self, expression):
        return self.execute_script(f"return document.querySelector('video').{expression}")

    def wait_for_video_time(self, seconds):
        wait_until(lambda: self.read_video("currentTime") > seconds)

    def read_position(self):
        """The displayed position in seconds."""
        minutes, seconds = self.read_text("#time").split(" / ")[0].split(":")
        return 60 * int(minutes) + int(seconds)

    def wait_for_playback_past(self, seconds):
        wait_until(lambda: self.read_position() > seconds and not self.read_video("paused"))

    def seek_to_position(self, seconds):
        self.execute_script(
            "arguments[0].value = arguments[1];"
            "for (const type of ['input', 'change']) arguments[0].dispatchEvent(new Event(type))",
            self.find_match("#seek"), seconds)

    def limit_network(self, offline=False, rate_bps=10**10):
        self.set_network_conditions(offline=offline, latency=0, throughput=rate_bps // 8)

    def block_urls(self, *patterns):
        self.execute_cdp_cmd("Network.enable", {})
        self.execute_cdp_cmd("Network.setBlockedURLs", {"urls": patterns})

    def set_viewport_width(self, width):
        metrics = {"width": width, "height": 740, "deviceScaleFactor": 1, "mobile": False}
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def open_console(self, cluster, fragment=""):
        self.get(f"{cluster.url}/console#token={cluster.operator_token}&{fragment}")

    def play_title(self, cluster, title_id, viewer):
        self.get(f"{cluster.url}/#title={title_id}&viewer={viewer}")
        self.find_match("#play").click()


def start_browser():
    options = webdriver.ChromeOptions()
    for argument in ("headless", "disable-gpu", "disable-background-networking", "disable-sync",
                     "disable-component-update", "disable-dev-shm-usage", "window-size=1400,1000"):
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("no-sandbox")
    return Browser(options=options, service=Service(shutil.which("chromedriver")))
