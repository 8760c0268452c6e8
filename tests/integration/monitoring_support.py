"""Reads the operator's views of a cluster: problems, metrics and alerts."""

import contextlib
import re
import subprocess

import yaml
from api_support import get_status
from harness import EXECUTABLE, REPOSITORY, send_request, wait_until


def wait_for_problem(cluster, kind, resource, is_expected=lambda problem: True):
    return wait_until(lambda: next(
        (problem for problem in get_status(cluster)["problems"]
         if (problem["kind"], problem["resource"]) == (kind, resource) and is_expected(problem)),
        None))


def find_entry(entries, name):
    return next(entry for entry in entries if entry["name"] == name)


def scrape_metrics(cluster):
    """Returns the samples of all nodes by series, with Prometheus's labels and `up` series."""
    samples = {}
    for node in cluster.read_manifest()["nodes"]:
        target = f'job="wavelength",instance="{node["name"]}"'
        try:
            text = send_request("GET", node["url"] + "/metrics", timeout=5).body.decode()
        except OSError:
            text = ""
        samples[f"up{{{target}}}"] = float(bool(text))
        for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", text, re.MULTILINE):
            samples[f"{name}{{{target},{labels}}}"] = float(value)
    return samples


def sum_samples(samples, name, *label_texts):
    values = [value for series, value in samples.items()
              if series.startswith(f"wavelength_{name}{{")
              and all(text in series for text in label_texts)]
    assert values, f"no series {name} has the labels {label_texts}"
    return sum(values)


def list_alert_summaries(cluster, alert_name, samples=None):
    """Returns the summaries that the alert has once `samples` have lasted for 15 minutes."""
    series = [{"series": name, "values": f"{value:f}+0x20"}
              for name, value in (samples or scrape_metrics(cluster)).items()]
    test = {"interval": "1m", "input_series": series,
            "alert_rule_test": [{"eval_time": "15m", "alertname": alert_name, "exp_alerts": []}]}
    path = cluster.directory / "alert_test.yml"
    path.write_text(yaml.safe_dump(
        {"rule_files": [str(REPOSITORY / "docs/alert-rules.yml")], "tests": [test]}))
    # promtool prints the alerts that fire as the difference from the empty expectation.
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    summaries = re.findall(r'summary="(.*)"', result.stdout + result.stderr)
    assert summaries or result.returncode == 0, result.stdout + result.stderr
    return summaries


@contextlib.contextmanager
def run_load(cluster, viewer_count):
    """Runs the requests of the cluster's scenario, and waits for `viewer_count` streams."""
    command = [EXECUTABLE, "load", cluster.scenario_file, "--cluster", cluster.directory,
               "--output", cluster.directory / "viewers.csv"]
    with subprocess.Popen(command) as load:
        try:
            wait_until(lambda: sum(
                shard["stream_count"] for shard in get_status(cluster)["shards"]) == viewer_count)
            yield
        finally:
            load.kill()


def make_load_scenario(viewer_count, **topology):
    """Viewers that play 1 Mb/s titles from their origins without a pause, seek or stop."""
    return {"duration_s": 300,
            "catalog": {"title_count": 10, "duration_s": 600, "mean_rate": "1 Mb/s"},
            "admission": {"max_cache_fraction": 0},
            "topology": topology,
            "load": {"initial_viewer_count": viewer_count, "ramp_s": 2, "bookmark_fraction": 0,
                     "early_stop_fraction": 0, "pauses_per_hour": 0, "seeks_per_hour": 0}}
