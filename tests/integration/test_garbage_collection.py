"""A test's own process must not pause while it records arrival times."""

import gc


def count_collections():
    return sum(generation["collections"] for generation in gc.get_stats())


def test_allocations_start_no_collection_during_a_test():
    collection_count = count_collections()
    containers = [[] for _ in range(10 * gc.get_threshold()[0])]
    assert containers and count_collections() == collection_count
