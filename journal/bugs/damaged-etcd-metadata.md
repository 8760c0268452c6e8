# Damage to etcd's metadata passed the comparison

**Finder.** The model tester of the disks.

**Symptom.** With one bit set in the applied index or the compacted revision, a member skipped writes or
jumped in its revision, and could be copied.

**Cause.** The digests cover only keys and values.

**Fix.** A database that has applied more than its log holds, or has a compaction past its last revision,
counts as unreadable, so its member starts last. An applied index within the log has [its own check](plausible-applied-index.md). The tester's script now ends with a harness
failure, because it needs the damaged member to win an election.

**Test.** `test_member_with_damaged_metadata_does_not_start_from_its_disk`.

**Cost.** None.
