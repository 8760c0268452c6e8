"""The checks that the soak and the matrices add to those of `bench`."""

import argparse
import json

import pytest

from harness import REPOSITORY


@pytest.fixture(autouse=True)
def benchmark_modules(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "benchmarks")


@pytest.mark.parametrize("key, end_s, expected", [
    ("cache_fill_count", 150, True), ("cache_fill_count", 300, False),
    ("stream_count", 50, True), ("stream_count", 150, False)])
def test_only_cache_fills_may_remain_in_the_last_two_minutes_of_a_soak(
        monkeypatch, tmp_path, key, end_s, expected):
    from matrix import cluster_sampler
    from matrix.leak_checks import POOL_KEY, check_final_reservations

    samples = []
    for time_s in range(0, 201, 5):
        shard = {"available": True, "stream_count": 0, "parked_count": 0, "cache_fill_count": 0,
                 key: int(time_s < end_s)}
        text = json.dumps({"shards": [shard], "resources": []})
        monkeypatch.setattr(cluster_sampler, "fetch_text", lambda *arguments: text)
        samples.append({"time_s": time_s, "load/time_s": time_s, POOL_KEY: 0,
                        **cluster_sampler.sample_ledger(tmp_path, 0)})
    assert check_final_reservations(samples, []) == expected


@pytest.mark.parametrize("shards", [
    [], [{"available": False}], [{"available": False, "stream_count": 0}]])
def test_a_shard_that_does_not_answer_has_no_stream_count(monkeypatch, tmp_path, shards):
    from matrix import cluster_sampler

    text = json.dumps({"shards": shards, "resources": []})
    monkeypatch.setattr(cluster_sampler, "fetch_text", lambda *arguments: text)
    assert cluster_sampler.sample_ledger(tmp_path, 0) == {}


@pytest.mark.parametrize("overcommit_s, expected_status", [(2, 0), (2.1, 1)])
def test_a_run_fails_if_reservations_exceed_a_measured_rate_for_over_two_seconds(
        tmp_path, overcommit_s, expected_status):
    from matrix.scenario_runner import run_scenario

    report = {"max_measured_overcommit_s": overcommit_s, "first_violations": []}
    executable = tmp_path / "print_report"
    executable.write_text(f"#!/bin/sh\necho '{json.dumps(report)}'\n")
    executable.chmod(0o755)
    options = argparse.Namespace(executable=executable, network=None, hls_fraction=None)
    result = run_scenario(options, "", tmp_path)
    assert result["exit_status"] == len(result["first_violations"]) == expected_status
