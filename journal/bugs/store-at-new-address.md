# A store at a new address stopped the whole store

**Finder.** The model tester of the runbook.

**Symptom.** After a lost store was replaced by a machine at another address, the store lost its quorum at once, or with
a new name at the next restart, and never regained it.

**Cause.** A join removed only the member with the same peer URL, so etcd had four members and the supervisors counted three.

**Fix.** A join also removes a silent member of the same name, and silent members that the configuration lacks while
there are too many. Members that answer stay, because the joining supervisor's configuration may be the outdated one;
it refuses to add a member beyond the configured number.

**Test.** `test_store_at_a_new_address_replaces_the_lost_member`.

**Cost.** Such a join waits up to 2 s for the lost member.
