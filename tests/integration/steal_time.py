"""Postpones tests while the host of a virtual machine withholds CPU time.

The promises assume that nodes keep their CPU time. No test is repeated, skipped or judged
differently: after the timeout, tests start whatever the steal time is.
"""

import time
from pathlib import Path

MAX_STEAL_FRACTION = 0.05
SAMPLE_INTERVAL_S = 5


def read_tick_counts():
    """Returns the stolen and the total ticks of all CPUs."""
    columns = [int(column) for column in Path("/proc/stat").read_text().split()[1:9]]
    return columns[-1], sum(columns)


class StealGate:
    def __init__(self, timeout_s):
        self.deadline = time.monotonic() + timeout_s
        self.tick_counts = read_tick_counts()

    def measure_steal_fraction(self):
        """Since the previous call."""
        former, self.tick_counts = self.tick_counts, read_tick_counts()
        return (self.tick_counts[0] - former[0]) / max(self.tick_counts[1] - former[1], 1)

    def wait_for_cpu_time(self):
        while (self.measure_steal_fraction() > MAX_STEAL_FRACTION
               and time.monotonic() < self.deadline):
            time.sleep(SAMPLE_INTERVAL_S)
