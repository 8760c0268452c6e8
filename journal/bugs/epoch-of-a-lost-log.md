# A node that outlasted a lost store deposed every new leader

**Finder.** The model tester of the operator's procedures.

**Symptom.** A relay or an origin returned after the recovery without a restart. The shard had no leader for 0.6 s times the lost log's epoch: 25 s after 40 takeovers.

**Cause.** A node's higher epoch deposes a leader, and each claim raised the epoch by only 1.

**Fix.** A claim also exceeds the highest epoch that a node has reported, by a bounded step. That needs no identity of the store, so it covers nodes of 0.2.0.

**Test.** `ForeignEpochTest`. The tester's script now has no failed play and no stall. It still reports a bug, because it counts takeovers as the rise of the epoch.

**Cost.** Such a node still causes one takeover. Epochs are no longer consecutive.
