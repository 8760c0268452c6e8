"""A lost store that a machine at another address replaces."""

import shutil

import pytest
from harness import wait_until
from store_cluster import CLIENT_PORT, HTTP_PORT, PEER_PORT, StoreCluster


@pytest.mark.parametrize("new_name", ["store-2", "store-3"])
def test_store_at_a_new_address_replaces_the_lost_member(tmp_path, new_name):
    with StoreCluster(tmp_path) as store:
        store.put_key(0, "confirmed")
        store.wait_until_healthy()
        store.kill_members(2)
        shutil.rmtree(tmp_path / "store-2")
        text = (tmp_path / "cluster.toml").read_text().replace("store-2", new_name)
        for port in (HTTP_PORT, CLIENT_PORT, PEER_PORT):
            text = text.replace(f"= {port + 2}", f"= {port + 3}")
        (tmp_path / "cluster.toml").write_text(text)
        store.start_members(int(new_name[-1]))
        assert store.has_key(3, "confirmed")
        members = wait_until(lambda: store.call_etcd(3, "cluster/member/list"))["members"]
        assert len(members) == 3
        store.kill_members(0)
        store.put_key(3, "later")
