# The history checker

## Problem

P1 must be checked with arithmetic that the ledger does not share. Under the `profile` policy a
reservation is a function of time with hundreds of steps, and the invariant must also hold after the
failure of any one node.

## Sampling

One-second slots over a two-hour title for each pair of resource and failed node would take about
1.8 GB at full size (32,000 pairs of 7,200 values; an estimate, not built). They would also repeat the
ledger's own rounding.

The checker instead evaluates each schedule exactly at sample times. A rate is reserved for at least
0.5 s, so samples every 0.5 s see every rate during the run. After the run's end the interval grows by
4% a sample. Every excess that it reports is real. It can miss a short excess far past the run's end.

A 345-node run with 135,000 stream records took about 20 s from its last request to its report,
shutdown included, on a shared machine at a load average near 110. Since then, schedule segments that
contain no sample skip their division; that change was not timed by itself.

## Wrong guesses

- **The last origin change is not the failover time.** `max_failover_s` first ran from an origin's
  failure to each stream's log record. It read 3.9 s with no stall: a relay changes a stream's origin
  at its next read, and a stream with a full relay buffer does not read for seconds. The figure now
  ends at the first such record or at the last stall, and `max_origin_change_s` keeps the other value.
- **A gap in `/v1/log` is not yet a lost admission.** With both controllers' disks full, the checker
  reported 40 lost admissions. The batches were in etcd, and the controllers archived them later. The
  collector now waits at a gap, and accepts it only at the end of the run.
