# `takedown` succeeded while a relay still served the title

**Finder:** The project's runbook.

**Symptom:** A relay that reached no controller kept serving a cached title after `takedown` had returned.
`revoke` likewise returned before the origins had it.

**Cause:** The command waited only for the log.

**Fix:** It also waits until every relay (for `revoke`, every origin) has acknowledged a later command or is
down, and fails after 5 s with the names of the others. A relay that neither a controller nor an origin hears has [its own check](takedown-at-silent-relay.md).

**Test:** `BarrierFailsForARunningRelayAndNotForAStoppedOne`;
`test_takedown_at_a_relay_that_reaches_no_controller`.

**Cost:** Both commands take up to one command interval (180 ms) longer for each shard, and seconds if a node
has just stopped.
