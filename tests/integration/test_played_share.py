"""The drop matrix's target for the played share of a full shared link, on a virtual clock."""

from harness import REPOSITORY
from test_simulated_scenarios import simulate_scenario


def test_a_burst_of_plays_fills_a_declared_link(monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(REPOSITORY / "benchmarks")
    from matrix.drop_cases import BACKBONE, list_cases

    case = list_cases()["declared_burst"]
    path = tmp_path / "scenario.toml"
    for seed in (3, 6, 9):
        path.write_text(case.format_scenario("profile", seed, []))
        for network in ("regional", "rural"):
            played_share = simulate_scenario(path, network)["played_share"][BACKBONE]
            assert 1 - played_share <= case.targets_by_policy["profile"]["unplayed_fraction"]
