"""`--trust-disk` on disks that the supervisors can tell are out of date."""

from harness import wait_until
from store_cluster import HTTP_PORT, MEMBERS, StoreCluster


def test_trusted_empty_disks_form_no_quorum_beside_a_surviving_disk(tmp_path, capfd):
    with StoreCluster(tmp_path) as store:
        store.put_key(0, "confirmed")
        store.kill_members(*MEMBERS)
        for index in (1, 2):
            store.replace_disk(index, "empty")
        store.start_members(1, 2, options=["--trust-disk"])
        log = []

        def have_both_decided():
            log.append(capfd.readouterr().err)
            return ("".join(log).count("does not apply to an empty disk") >= 2
                    or store.send_request(HTTP_PORT + 1, "/healthz") is not None)
        wait_until(have_both_decided)
        assert not any(store.get_state(index)["is_running"] for index in (1, 2))
