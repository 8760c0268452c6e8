# A wrong applied index within the log lost writes

**Finder.** The model tester of the disks.

**Symptom.** A member whose applied index was damaged to another index of its log skipped confirmed writes, or
repeated some. If the third member copied it, the two outvoted the intact one.

**Cause.** The files are equal until etcd has replayed the log, so no comparison before the start differs.

**Fix.** The supervisor checks the index against the member's own Raft log. It must include the entry that made the
database's last revision, and each later entry up to it must have no effect on the database; the supervisor evaluates
their comparisons. It gives no verdict where etcd's outcome is uncertain: for leases, during an alarm, or directly
after a snapshot. Comparing the members after their start was rejected, because the damaged one would answer meanwhile.

**Test.** `tests/store/applied_index_test.cc`;
`test_member_with_a_plausible_wrong_applied_index_does_not_start_from_its_disk`.

**Cost.** A start reads the log's last file twice and holds the keys in memory; not measured.
