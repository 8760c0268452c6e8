"""The memory of the `store` supervisor after it has checked the files of an etcd that exited."""

import psutil
from harness import wait_until
from store_cluster import StoreCluster

KEY_COUNT = 64
KEY_SIZE = 256 << 10


def measure_anonymous_memory(process):
    memory = process.memory_info()
    return memory.rss - memory.shared


def test_the_supervisor_returns_the_memory_that_it_used_to_check_etcd(tmp_path):
    with StoreCluster(tmp_path) as store:
        store.wait_until_healthy()
        supervisor = psutil.Process(store.processes[0].pid)
        initial_size = measure_anonymous_memory(supervisor)
        # The check holds each key twice, from the database and from the log.
        for index in range(KEY_COUNT):
            store.put_key(0, str(index).ljust(KEY_SIZE, "x"))
        etcd = wait_until(supervisor.children)[0]
        etcd.kill()
        wait_until(lambda: not etcd.is_running() and supervisor.children())
        store.wait_until_healthy()
        wait_until(lambda: measure_anonymous_memory(supervisor)
                   < initial_size + KEY_COUNT * KEY_SIZE)
