"""Recovery of the supervised etcd cluster."""

import shutil
import signal
import socket
import ssl
import time

import pytest
from harness import run_wavelength, wait_until
from store_cluster import MEMBERS, StoreCluster, encode_bytes


@pytest.fixture
def store(tmp_path):
    with StoreCluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        yield cluster


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
def test_restarted_leader_rejoins_as_a_new_member(store, disk):
    leader = store.list_members_leader_first()[0]
    former_id = store.call_etcd(leader, "maintenance/status")["header"]["member_id"]
    store.save_disk(leader)
    store.put_key(leader, "confirmed")
    store.kill_members(leader)
    store.replace_disk(leader, disk)
    store.start_members(leader)

    assert store.has_key(leader, "confirmed")
    members = store.call_etcd(leader, "cluster/member/list")["members"]
    assert len(members) == 3
    assert former_id not in [member["ID"] for member in members]


@pytest.mark.parametrize("loses_power", [False, True])
def test_old_disk_and_lagging_member_elect_no_leader(store, loses_power):
    leader, rolled_back, lagging = store.list_members_leader_first()
    store.save_disk(rolled_back)
    store.kill_members(lagging)
    store.put_key(leader, "confirmed")
    store.kill_members(rolled_back)
    store.replace_disk(rolled_back, "old")
    store.signal_member(leader, signal.SIGSTOP)
    store.start_members(rolled_back, lagging)
    time.sleep(3)
    assert not any(store.get_state(index).get("is_running") for index in (rolled_back, lagging))

    if loses_power:
        store.kill_members(leader)
        store.start_members(leader)
    else:
        store.signal_member(leader, signal.SIGCONT)
    assert all(store.has_key(index, "confirmed") for index in MEMBERS)


@pytest.mark.parametrize("disk", ["kept", "empty", "damaged"])
def test_cluster_recovers_from_power_loss(store, disk):
    store.put_key(0, "confirmed")
    store.kill_members(*MEMBERS)
    store.replace_disk(2, disk)
    store.start_members(*MEMBERS)
    assert all(store.has_key(index, "confirmed") for index in MEMBERS)


def test_trust_disk_restores_a_quorum_without_the_third_member(store):
    store.put_key(0, "confirmed")
    store.kill_members(1, 2)
    store.start_members(1, options=["--trust-disk"])
    assert store.has_key(1, "confirmed")


def test_history_is_compacted(store):
    for _ in range(3):
        store.put_key(0, "key")
        time.sleep(1)
    assert store.call_etcd(0, "kv/range", key=encode_bytes("key"), revision=1)
    wait_until(lambda: not store.call_etcd(0, "kv/range", key=encode_bytes("key"), revision=1))
    assert store.has_key(0, "key")


def test_tls_requires_a_client_certificate(tmp_path):
    with StoreCluster(tmp_path, uses_tls=True) as store:
        store.put_key(0, "confirmed")
        store.kill_members(0)
        store.start_members(0)
        assert store.has_key(0, "confirmed")
        store.tls = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        assert store.get_state(0)
        assert not store.call_etcd(0, "kv/range", key=encode_bytes("confirmed"))


def test_members_start_without_the_flag_that_only_etcd_3_4_has(tmp_path, monkeypatch):
    wrapper = tmp_path / "bin/etcd"
    wrapper.parent.mkdir()
    wrapper.write_text('#!/bin/sh\ncase "$*" in *--experimental-backend-*) exit 2;; esac\n'
                       f'exec {shutil.which("etcd")} "$@"\n')
    wrapper.chmod(0o755)
    monkeypatch.setenv("PATH", str(wrapper.parent), prepend=":")
    with StoreCluster(tmp_path) as cluster:
        cluster.wait_until_healthy()


@pytest.mark.parametrize("version", ["3.3.25", "3.6.4", "3.40.0"])
def test_unsupported_etcd_version_is_refused(tmp_path, monkeypatch, version):
    StoreCluster(tmp_path)
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    result = run_wavelength("store", "--config", tmp_path / "cluster.toml", "--name", "store-0",
                            check=False, timeout=10)
    assert result.returncode == 1
    assert "etcd 3.4 or 3.5" in result.stderr and version in result.stderr


def test_members_ignore_the_proxy_of_the_environment(tmp_path, monkeypatch):
    """etcd uses no proxy for a loopback address, but does for 0.0.0.0, which reaches 127.0.0.1."""
    cluster = StoreCluster(tmp_path)
    path = tmp_path / "cluster.toml"
    path.write_text(path.read_text().replace(f'host = "{cluster.host}"', 'host = "0.0.0.0"')
                    .replace(cluster.host, "127.0.0.1"))
    cluster.host = "127.0.0.1"
    with socket.socket() as closed_proxy:
        closed_proxy.bind(("127.0.0.1", 0))
        for name in ("http_proxy", "HTTP_PROXY"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{closed_proxy.getsockname()[1]}")
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.setenv(name, "localhost")
        with cluster:
            cluster.wait_until_healthy()
            cluster.put_key(0, "replicated")
            assert cluster.has_key(1, "replicated")
