# `takedown` and `revoke` succeeded while a drained relay was cut off

**Finder.** The developer of the store, by reading.

**Symptom.** A relay with viewers was cut off and then drained. Both commands exited with 0 while it could still serve them.

**Cause.** A drain doubled as the declaration that a silent relay has stopped. An operator also drains a relay that is merely unreachable.

**Fix.** The stored drain has a field `is_idle`, and only that exempts a silent relay. The leader sets it when the drained relay has no streams or
refuses connections, so a planned removal needs no further step, and clears it if streams return. `drain --stopped` sets it for a host that has failed.
Exempting the relays that the configuration lacks was rejected, because a relay can join without being listed there.

**Test.** `test_commands_fail_for_a_drained_relay_that_is_cut_off` and `test_relay_that_was_idle_after_its_drain_may_be_silent_until_the_undo`.

**Cost.** While any node is drained, the leader collects one more status a second; not measured. A relay that was retired under 0.2.0, and whose
address does not refuse connections, needs one `drain --stopped`. The shards still check their silent relays in turn, for up to 4 s each; that delays only the reply.
