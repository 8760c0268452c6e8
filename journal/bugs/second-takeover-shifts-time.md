# A standby's takeover shifted the reservations by up to 3 s

- **Finder:** the model developer of [the earlier fix](small-ledger-time-jump.md), by reading; confirmed by the tests.
- **Symptom:** A leader ignored a node that was 2 s ahead, admitted a stream and failed. Its standby adopted those 2 s. A standby that had outlasted an outage of 2 s kept that lead itself, and applied it at any later takeover.
- **Cause:** A standby knew only a lower bound of its leader's time, so it allowed for a delay of 3 s in both cases.
- **Fix:** It now has an upper bound too. Reads are linearizable, and a batch is sealed only once its predecessor is durable. So if a read ends at batch k, batch k + 2 is sealed after that read has started.
  A standby that is over 0.25 s ahead of that bound takes the leader's time. After a takeover it adopts a node's time only within the bound, or 0.25 s, which also covers nodes of 0.2.0.
- **Test:** `SecondTakeoverTest`. Its third case guards the correction for a slow store.
- **Cost:** None measured. With a slow store the bound is as loose as about two appends, and a standby that has seen no such pair of batches still allows 3 s.
