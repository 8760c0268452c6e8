# Renaming a region stranded its viewers

**Finder.** The model tester of the operator's procedures.

**Symptom.** After the last relay had restarted under the region's new name, its viewers stalled, and their calls got
503. Plays for the former name got 503 instead of 422.

**Cause.** A stream kept its region, which had no relay left, and the node table never forgot a region.

**Fix.** When the last relay of a region moves to another, the planner moves the region's streams with it, also queued
and parked ones. A standby does the same when it replays the node's record. Ending those streams with 422 was rejected,
because their relays still exist. The known regions are derived from the present relays; one whose relays are all
revoked is known only while it is configured. The drain of the last relay still times out, which warns the operator.

The first fix counted removed relays, so a retired one kept the streams in the former region; the model tester of revocation
found that. Now only existing relays count. If the last of them is removed instead of moved, each stream takes the region of its own relay.

**Test.** `tests/controller/core/renamed_region_test.cc`.

**Cost.** One pass over the shard's streams when a region loses its last relay; not measured.
