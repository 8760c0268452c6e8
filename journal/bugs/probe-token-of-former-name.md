# An origin at a dead origin's address got no probes

**Finder.** The model tester of the revocation fixes.

**Symptom.** After a machine was reinstalled under a new name, its peers' probes were refused. A relay with no other peer had no measured capacity, and refused every play.

**Cause.** The [probe token](revoked-node-probes.md) was that of the first peer with the address, and the dead origin was still listed.

**Fix.** Successive attempts use the token of each peer with that address in turn. The peer's name would not do for a relay that two shards list.

**Test.** `test_origin_at_the_address_of_a_dead_one_is_probed`.

**Cost.** Some such connections take a few attempts, 250 ms apart.
