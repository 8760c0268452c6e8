"""The samples in which benchmarks/soak looks for leaks."""

from harness import REPOSITORY, wait_until


def test_a_cluster_with_tls_has_samples_of_its_ledger_and_pool(
        start_cluster, network_namespaces, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "benchmarks")
    from matrix.cluster_sampler import sample_cluster

    cluster = start_cluster({"network": {"tls": True}})
    expected_keys = {"ledger/stream_count", "relay-0/pool_mib", "controller-0/heap_mib"}
    wait_until(lambda: expected_keys <= sample_cluster(cluster.directory).keys())
