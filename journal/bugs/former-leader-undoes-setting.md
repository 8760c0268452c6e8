# A former leader undid a later takedown

**Finder:** The model tester of the replay and the settings.

**Symptom:** A leader was paused while it handled `takedown --undo`. Its successor confirmed the undo and then
a takedown. The former leader resumed, and the title played again. Separately, an upgraded standby confirmed a
revocation that its leader of 0.2.0 had refused. No release had either bug.

**Cause:** The log's epoch did not fence the write of a setting to the store, which was repeated after a
conflict. A controller that did not lead could also write one.

**Fix:** Only a leader writes a setting, and it appends to its log between the read of the key's revision and
the conditional write. Every command writes its key, also without a change. A forwarded command that has
waited over a second at the leader, or 45 s in all, is not executed.

**Test:** `test_former_leader_does_not_repeat_an_undo_after_a_later_takedown`. No test covers the leader of
0.2.0.

**Cost:** One more append for each shard and command.
