# The checker counted a past peak of a shard without a leader

- **Finder:** seed 20020984 of the simulation.
- **Symptom:** The checker reported 21.12 Mb/s reserved on an origin that carried 20.18 Mb/s, after an origin failover in shard 1.
- **Cause:** The checker, not the cluster. Shard 0 had logged nothing for 15 s, and the checker still used its peak as of its last batch, 20.38 Mb/s. That peak had passed.
  Shard 0's logged schedules needed at most 18.74 Mb/s from then on, which it had announced, and shard 1 took 0.75 Mb/s of the 19.58 measured.
- **Fix:** The check of an increase takes every shard's peak from the time of that increase. A silent shard's ledger time advances only as far as that of its next change
  of a stream, so a new leader that omits the outage is still caught. The times of P3 are unchanged.
- **Test:** `LeaderlessShardTest`. Three of its cases require a violation.
- **Cost:** None.
