import contextlib
import gc
import json
import shutil
import subprocess

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster, format_toml, run_wavelength  # noqa: E402
from steal_time import StealGate  # noqa: E402


def pytest_addoption(parser):
    parser.addoption("--steal-timeout-s", type=float, default=0,
                     help="until then, start no test while the host withholds CPU time")


def pytest_configure(config):
    config.addinivalue_line("markers", "real_time: checks time bounds on a loaded cluster")
    config.steal_gate = StealGate(config.getoption("steal_timeout_s"))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """Collects garbage only between tests, because clients would record a collection as a stall."""
    gc.disable()
    gc.collect()
    item.config.steal_gate.wait_for_cpu_time()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Runs the tests that share a module's fixtures in one process, and others in any process."""
    for item in items:
        if {"run_bench", "run_faults"} & set(item.fixturenames):
            item.add_marker(pytest.mark.real_time)
        if any(definitions[-1].scope == "module" and name != "clean_module_directories"
               for name, definitions in item._fixtureinfo.name2fixturedefs.items()):
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))


def remove_write_ahead_logs(directory):
    """etcd preallocates 128 MB for each member, which would add up to 18 GB for the suite."""
    for wal_directory in list(directory.glob("**/member/wal")):
        shutil.rmtree(wal_directory)


@pytest.fixture
def tmp_path(tmp_path):
    yield tmp_path
    remove_write_ahead_logs(tmp_path)


@pytest.fixture(scope="module", autouse=True)
def clean_module_directories(tmp_path_factory):
    yield
    remove_write_ahead_logs(tmp_path_factory.getbasetemp())


@pytest.fixture(scope="session")
def network_namespaces():
    """Skips a test that needs shaped links or partitions on a machine that forbids them."""
    for options in ("-n", "-Urn"):
        if subprocess.run(["unshare", options, "true"], capture_output=True).returncode == 0:
            return
    pytest.skip("this machine does not permit network namespaces")


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that starts a Cluster, which is stopped after the test.

    A second call, after stop_cluster, restarts the same state directory.
    """
    with contextlib.ExitStack() as stack:
        yield lambda scenario=None, arguments=(): stack.enter_context(
            Cluster(tmp_path / "cluster", scenario, arguments))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A Cluster that a module's tests share, with the 60-second titles title-0 to title-9."""
    scenario = {"catalog": {"title_count": 10, "duration_s": 60, "mean_rate": "1 Mb/s"}}
    with Cluster(tmp_path_factory.mktemp("cluster"), scenario) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def browser():
    """A Browser. The test fails if a page raises an exception or violates its security policy."""
    from browser_support import start_browser  # Only the tests of the pages need Selenium.
    with start_browser() as instance:
        yield instance
        assert [entry for entry in instance.get_log("browser")
                if entry["source"] in ("javascript", "security")] == []


@pytest.fixture
def run_bench(tmp_path, network_namespaces):
    """Returns a function that runs a scenario dict and returns report.json.

    With `check`, every promise must hold. The scenario file is written to tmp_path.
    """
    def run_scenario(scenario, check=True):
        scenario_file = tmp_path / "scenario.toml"
        scenario_file.write_text(format_toml(scenario))
        result = run_wavelength("bench", scenario_file, "--output", tmp_path / "output",
                                check=False, timeout=300)
        # A host that withholds CPU time lowers the measured rates. `bench` gives this error only
        # for a run with no violation and no crash.
        has_passed = result.returncode == 0 or "max_measured_overcommit_s is" in result.stderr
        assert not check or has_passed, result.stdout + result.stderr
        return json.loads((tmp_path / "output/report.json").read_text())
    return run_scenario
