# Plays refused with `no_capacity` and no resource

**Symptom.** On separate machines, thousands of plays were refused with `no_capacity` and an empty `resource`, beside idle origins and relays. In the log of a fifth of the next target, they began three seconds after the first rollbacks of queued plays.

**Cause.** A reservation does not name its queue. So a queued play whose admission was rolled back, or which a new leader restored, joined the queue of its whole region, with no shortage. That held back every later play of the region.
Their forecast then read the queue of titles without an origin, in which nothing departs, so all were refused. A rollback usually means that a link lacks a measurement, and such a request stayed at the head of any queue.

**Fix.** A rolled-back request returns to its own queue. A request in the region's queue that awaits the probe of an origin or a shared link moves to the queue for probes. Plays behind restored requests are queued, and hold back nobody themselves.
A refusal that waits for another shard's spare names its link too. `FullOriginTest` has the three cases.
