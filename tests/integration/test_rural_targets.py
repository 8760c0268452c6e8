"""Shows in the simulation that `rural` needs the round trips that its checks allow."""

import json

import pytest

from harness import run_wavelength


# Not strict, because any change of timing gives a seed another history.
@pytest.mark.xfail(raises=AssertionError, reason="new connections take several round trips")
@pytest.mark.parametrize("seeds, key, bound_s", [
    ([134, 168, 363], "max_failover_s", 0.5), ([86, 88], "max_admission_outage_s", 1.5)])
def test_rural_meets_a_target_without_an_allowance_for_round_trips(seeds, key, bound_s):
    for seed in seeds:
        result = run_wavelength("simulate", "--seed", seed, "--faults", "single",
                                "--network", "rural", "--json", check=False)
        assert json.loads(result.stdout)[key] <= bound_s
