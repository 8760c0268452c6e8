"""Postpones tests while the host of a virtual machine withholds CPU time.

The promises assume that nodes keep their CPU time. No test is repeated, skipped or judged
differently: after MAX_TOTAL_WAIT_S, tests start whatever the steal time is.
"""

import time
from pathlib import Path

MAX_TOTAL_WAIT_S = 12 * 60
SAMPLE_INTERVAL_S = 2


def read_tick_counts():
    """Returns the stolen and the total ticks of all CPUs."""
    columns = [int(column) for column in Path("/proc/stat").read_text().split()[1:9]]
    return columns[-1], sum(columns)


class StealGate:
    def __init__(self, max_fraction):
        self.max_fraction = max_fraction
        self.remaining_wait_s = MAX_TOTAL_WAIT_S
        self.tick_counts = read_tick_counts()

    def measure_steal_fraction(self):
        """Since the previous call."""
        former, self.tick_counts = self.tick_counts, read_tick_counts()
        return (self.tick_counts[0] - former[0]) / max(self.tick_counts[1] - former[1], 1)

    def wait_for_cpu_time(self):
        while self.measure_steal_fraction() > self.max_fraction and self.remaining_wait_s > 0:
            time.sleep(SAMPLE_INTERVAL_S)
            self.remaining_wait_s -= SAMPLE_INTERVAL_S
