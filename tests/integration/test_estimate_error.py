"""The drop matrix's case that has overbooked a link. It depends on timing, and mostly passes."""

import json

import pytest

from harness import REPOSITORY, run_wavelength


@pytest.mark.real_time
@pytest.mark.xfail(raises=AssertionError, reason="an estimate can be over 3% too high")
def test_a_burst_does_not_overbook_links_that_dropped_while_idle(
        network_namespaces, monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(REPOSITORY / "benchmarks")
    from matrix.drop_cases import list_cases

    path = tmp_path / "scenario.toml"
    path.write_text(list_cases()["egress10_idle_drop"].format_scenario("profile", 1, []))
    run_wavelength("bench", path, "--network", "rural", "--output", tmp_path / "output",
                   check=False, timeout=300)
    report_path = tmp_path / "output/report.json"
    assert report_path.exists()
    violations = json.loads(report_path.read_text())["first_violations"]
    assert not [text for text in violations if "overbooking" in text]
