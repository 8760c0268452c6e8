# A leader that reached no relay kept the lead

**Finder:** The model tester of histories.

**Symptom:** With three origins and three relays, a leader that was cut off from the relays refused every play
and seek, and the standby did not take over.

**Cause:** The standby compared numbers of nodes without their roles.

**Fix:** Each batch also states the leader's connected relays times its connected origins, and a standby with
over twice as many takes over. It counts connections and not timely acknowledgements, because one congested
origin would otherwise make the controllers take turns.

**Test:** `StandbyReplacesALeaderThatReachesNoNodeOfOneRole`.

**Cost:** After a silent partition the takeover needs the connections' timeout of 3 s, and then 1.5 s. While
over half of the pairs are down, the leader pauses its log for about 25 ms each second.
