"""Draws the results of benchmarks/compare_hls."""

import csv
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

PANEL_TITLES = {
    "stall_free_viewers": "Stall-free viewers",
    "top_viewers": "Viewers at the top rendition",
    "always_top_viewers": "Stall-free viewers always at the top rendition",
    "stalled_s_per_hour": "Stalled time (s per hour played)",
    "not_admitted_percent": "Plays refused or still queued (%)",
    "startup_p99_ms": "Startup p99, without queueing (ms)",
    "top_frame_p50_ms": "Median wait for the top rendition (ms)",
    "played_mbps": "Video played (Mb/s)",
}
SYSTEM_STYLES = {"wavelength": ("Wavelength", "#0072b2", "o"), "nginx": ("nginx", "#d55e00", "s")}
LINK_STYLES = {"steady": ("steady links", "solid", "full"), "drop": ("40% drop", "dashed", "none")}


def draw_sweep(results_file: Path, plot_file: Path) -> None:
    rows = list(csv.DictReader(results_file.read_text().splitlines()))
    figure = Figure(figsize=(9, 11), layout="constrained")
    panels = figure.subplots(len(PANEL_TITLES) // 2, 2, sharex=True)
    for axes, (metric, title) in zip(panels.flat, PANEL_TITLES.items()):
        for system, (system_label, color, marker) in SYSTEM_STYLES.items():
            for links, (links_label, line_style, fill_style) in LINK_STYLES.items():
                series = [row for row in rows if (row["system"], row["links"]) == (system, links)]
                axes.plot([int(row["load_percent"]) for row in series],
                          [float(row[metric]) for row in series],
                          label=f"{system_label}, {links_label}", color=color, marker=marker,
                          linestyle=line_style, fillstyle=fill_style, clip_on=False,
                          in_layout=False)
        axes.set_title(title, fontsize="medium")
        axes.set_xticks(sorted({int(row["load_percent"]) for row in rows}))
        axes.set_ylim(0, 1.03 * axes.get_ylim()[1])
        axes.grid(color="#e5e5e5")
    for axes in panels[-1]:
        axes.set_xlabel("Offered load (% of goodput before the drop)")
    panels.flat[0].legend(loc="lower right", fontsize="small")
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "compare_hls"}):
        figure.savefig(plot_file, metadata={"Date": None})
