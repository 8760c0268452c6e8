# An intact store disk counted as damaged

**Finder.** The model tester of the store's fixes, by reading.

**Symptom.** After a compaction at a deletion, or a snapshot with no later entry, the supervisor reported a damaged
database. That member started last, and was not compared with the others.

**Cause.** etcd removes a deletion's revision when it compacts there, so the compaction seemed to be past the last
revision. A log's position ignored snapshots, so the applied index seemed to be past the log.

**Fix.** A finished compaction counts as a revision, and a snapshot as a position.

**Test.** `AppliedIndexTest.CompactionAtADeletionIsNoDamage`, `RaftPositionTest.SnapshotAfterTheLastEntryIsThePosition`.

**Cost.** None.
