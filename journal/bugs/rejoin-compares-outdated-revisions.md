# A rejoining member missed damage to the newest values, and left the store without a quorum

- **Finder:** a run of the integration tests
- **Symptom:** `test_restarted_member_keeps_its_disk_while_another_is_damaged` timed out once: the damaged member had
  stopped, and the restarted one was no longer a member.
- **Cause:** The comparison before a rejoin used the revisions of the supervisors' last polls, up to 0.5 s old, so it passed.
  The member removed itself, and its addition failed, because it had last been added within the same second and etcd derives
  the ID from that. The next attempt saw the damage and kept the disk.
- **Fix:** The comparison uses each member's committed revision, from a linearizable read. A member
  that joined under 1 s ago waits for the rest of that second before it removes itself. Repeating the addition instead would
  leave the cluster a member short for that second, in which a damaged member may stop.
- **Test:** `test_restarted_member_keeps_its_disk_if_the_newest_value_is_damaged` in
  `tests/integration/test_store_damage.py`. It failed 11 of 12
  runs before, and none of 12 after. The wait has no test of its own.
- **Cost:** One read of each other member before a rejoin.
