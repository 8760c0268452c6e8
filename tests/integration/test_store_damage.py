"""The store with one damaged, full or read-only disk."""

import base64
import re
import time

import psutil
import pytest
from harness import wait_until
from store_cluster import MEMBERS, StoreCluster, encode_bytes

VALUE = b"a confirmed value"


@pytest.fixture
def store(tmp_path):
    with StoreCluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.call_etcd(
            0, "kv/put", key=encode_bytes("key"), value=encode_bytes(VALUE.decode())))
        for index in MEMBERS:
            wait_until(lambda: VALUE in get_database_path(cluster, index).read_bytes())
            wait_until(lambda: cluster.call_etcd(index, "maintenance/hash"))  # Commits the file.
        yield cluster


def get_database_path(store, index):
    return store.directory / f"store-{index}/etcd/member/snap/db"


def damage_value(store, index, value=VALUE):
    """Flips one bit in place, so that a running etcd sees it too."""
    with get_database_path(store, index).open("r+b") as file:
        data, offset = file.read(), -1
        while (offset := data.find(value, offset + 1)) >= 0:
            file.seek(offset)
            file.write(bytes([value[0] ^ 1]))


def read_value(store, index, key="key"):
    entries = store.call_etcd(index, "kv/range", key=encode_bytes(key)).get("kvs")
    return entries and base64.b64decode(entries[0]["value"])


def get_raft_index(store, index):
    return int(wait_until(lambda: store.call_etcd(index, "maintenance/status"))["raftIndex"])


@pytest.mark.parametrize("damaged", MEMBERS)
def test_damaged_value_is_never_served_after_a_power_loss(store, damaged):
    store.kill_members(*MEMBERS)
    damage_value(store, damaged)
    store.start_members(*MEMBERS)
    for index in (damaged, *MEMBERS):
        assert wait_until(lambda: read_value(store, index)) == VALUE


@pytest.mark.parametrize("key", [b"consistent_index", b"finishedCompactRev"])
def test_member_with_damaged_metadata_does_not_start_from_its_disk(store, key):
    wait_until(lambda: store.call_etcd(2, "kv/compaction", revision=1, physical=True)
               or b"finishedCompactRev" in get_database_path(store, 2).read_bytes())
    member_id = wait_until(lambda: store.call_etcd(2, "maintenance/status"))["header"]["member_id"]
    store.kill_members(*MEMBERS)
    path = get_database_path(store, 2)
    assert key + b"\0" in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(key + b"\0", key + b"\1"))
    store.start_members(*MEMBERS)
    store.put_key(0, "later")
    assert store.has_key(2, "later")
    status = wait_until(lambda: store.call_etcd(2, "maintenance/status"))
    assert status["header"]["member_id"] != member_id


def test_member_with_a_plausible_wrong_applied_index_does_not_start_from_its_disk(store):
    member_id = wait_until(lambda: store.call_etcd(2, "maintenance/status"))["header"]["member_id"]
    path = get_database_path(store, 2)
    old_database = path.read_bytes()
    store.put_key(0, "confirmed")
    assert store.has_key(2, "confirmed")
    last_index = get_raft_index(store, 2)
    store.kill_members(*MEMBERS)
    path.write_bytes(re.sub(rb"(?s)(?<=consistent_index).{8}",
                            lambda _: last_index.to_bytes(8, "big"), old_database))
    store.start_members(*MEMBERS)
    status = wait_until(lambda: store.call_etcd(2, "maintenance/status"))
    assert status["header"]["member_id"] != member_id


def test_member_that_cannot_write_its_certificate_blocks_no_restart(tmp_path):
    with StoreCluster(tmp_path, uses_tls=True) as store:
        store.put_key(0, "confirmed")
        store.wait_until_healthy()
        store.kill_members(*MEMBERS)
        (tmp_path / "store-2/etcd.pem").unlink()
        (tmp_path / "store-2/etcd.pem").mkdir()
        store.start_members(*MEMBERS)
        assert store.has_key(0, "confirmed")


def test_running_member_replaces_its_damaged_database(store):
    leader = store.list_members_leader_first()[0]
    damage_value(store, leader)
    wait_until(lambda: all(read_value(store, index) == VALUE for index in MEMBERS), 120)


def test_restarted_member_keeps_its_disk_while_another_is_damaged(store):
    leader, restarted, _ = store.list_members_leader_first()
    store.kill_members(restarted)
    damage_value(store, leader)
    store.start_members(restarted)
    wait_until(lambda: all(read_value(store, index) == VALUE for index in MEMBERS), 120)


def test_restarted_member_keeps_its_disk_if_the_newest_value_is_damaged(store):
    leader, restarted, _ = store.list_members_leader_first()
    store.kill_members(restarted)
    value = "the newest value"
    wait_until(lambda: store.call_etcd(leader, "kv/put", key=encode_bytes("new"),
                                       value=encode_bytes(value)))
    wait_until(lambda: store.call_etcd(leader, "maintenance/hash"))
    damage_value(store, leader, value.encode())
    # etcd serves a recent value from memory until a later write is in the file.
    for _ in range(100):
        if read_value(store, leader, "new") != value.encode():
            break
        store.put_key(leader, "later")
        store.call_etcd(leader, "maintenance/hash")
    assert read_value(store, leader, "new") != value.encode()
    store.start_members(restarted)
    state = wait_until(lambda: (state := store.get_state(restarted))
                       and (state["has_conflict"] or state["is_running"]) and state)
    assert not state["is_running"]


def start_with_fake_etcd(store, index, command):
    wrapper = store.directory / "bin/etcd"
    wrapper.parent.mkdir()
    wrapper.write_text('#!/bin/sh\n[ "$1" = --version ] && exec echo "etcd Version: 3.4.0"\n'
                       f"exec {command}\n")
    wrapper.chmod(0o755)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(wrapper.parent), prepend=":")
        store.start_members(index)


def test_member_that_cannot_store_the_database_blocks_no_restart(store):
    leader, restarted, full = store.list_members_leader_first()
    store.kill_members(full)
    # This process neither exits nor stores anything, like an etcd without room for the snapshot.
    start_with_fake_etcd(store, full, "sleep 600")
    wait_until(lambda: store.get_state(full).get("is_running"))

    store.kill_members(restarted)
    store.start_members(restarted)
    assert wait_until(lambda: read_value(store, restarted)) == VALUE
    store.put_key(leader, "later")


def test_member_that_cannot_discard_its_disk_is_not_replaced_continuously(store):
    leader, blocked, _ = store.list_members_leader_first()
    store.kill_members(blocked)
    directory = store.directory / f"store-{blocked}/etcd"
    directory.rename(directory.with_name("former"))
    directory.write_text("a file where the directory belongs")
    first_index, start_time = get_raft_index(store, leader), time.monotonic()
    store.start_members(blocked)
    wait_until(lambda: get_raft_index(store, leader) > first_index)
    time.sleep(5)
    # A replacement takes a few entries, and so does an election.
    assert get_raft_index(store, leader) - first_index < 30 + time.monotonic() - start_time


def test_member_that_cannot_write_keeps_its_disk_for_a_later_quorum(store):
    leader, emptied, full = store.list_members_leader_first()
    store.kill_members(full)
    store.start_members(full, restore_signals=False)  # It inherits Python's ignored SIGXFSZ.
    wait_until(lambda: read_value(store, full))
    supervisor = psutil.Process(store.processes[full].pid)
    limits = supervisor.rlimit(psutil.RLIMIT_FSIZE)
    supervisor.rlimit(psutil.RLIMIT_FSIZE, (0, limits[1]))
    for etcd in supervisor.children():
        etcd.kill()
    wait_until(lambda: store.get_state(full).get("is_failing"))
    assert store.get_state(full)["index"] != "0"

    store.kill_members(emptied)
    store.replace_disk(emptied, "empty")
    store.start_members(emptied)
    supervisor.rlimit(psutil.RLIMIT_FSIZE, limits)
    assert wait_until(lambda: read_value(store, emptied), timeout=60) == VALUE
    store.put_key(leader, "later")


def leave_one_current_disk(store):
    """Stops every member. Only the first of the returned ones still has the key "confirmed"."""
    current, rolled_back, lagging = store.list_members_leader_first()
    store.save_disk(rolled_back)
    store.kill_members(lagging)
    store.put_key(current, "confirmed")
    store.kill_members(current, rolled_back)
    store.replace_disk(rolled_back, "old")
    return current, rolled_back, lagging


@pytest.mark.xfail(strict=True, reason="a member that cannot start must not block the others")
def test_read_only_disk_beside_an_old_one_keeps_confirmed_writes(store):
    read_only, rolled_back, lagging = leave_one_current_disk(store)
    start_with_fake_etcd(store, read_only, "false")
    store.start_members(rolled_back, lagging)
    wait_until(lambda: store.get_state(lagging).get("is_running")
               and store.get_state(rolled_back).get("is_running"))
    assert store.has_key(lagging, "confirmed")


@pytest.mark.xfail(strict=True, reason="the only current copies are the lost and the replaced disk")
def test_trust_disk_with_an_old_disk_keeps_confirmed_writes(store):
    _, rolled_back, lagging = leave_one_current_disk(store)
    store.start_members(rolled_back, lagging, options=["--trust-disk"])
    assert store.has_key(lagging, "confirmed")
