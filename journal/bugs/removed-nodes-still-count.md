# Nodes that had left a shard still counted

**Finder:** The model tester of the operator's tools, and the model design review.

**Symptom:** After the removal of one of two relays, or the drain of the only holder of a title with
`replica_count = 1`, every play got `no_backup`. After a region had moved, `status` reported its relays as
failing. Every takeover waited for retired nodes.

**Cause:** The log never forgets a node, and the code counted its records.

**Fix:** A node that is revoked, or drained and down, or that the configuration places in another shard and that does not answer,
is removed. It counts for no backup, takeover, claim window, peer list or `status`. A title needs a backup
origin only if the catalog maintains two copies. A node that is only drained, or only down, still counts, because an
admission must survive a failure and that node may return.

**Test:** `tests/controller/core/node_membership_test.cc`.

**Cost:** Once the last other relay or origin is removed, plays are admitted unprotected.
