# Two drops of a relay's ingress missed their bounds on `rural` (open, not reproduced)

- **Finder:** a model's run of [the drop matrix](../final-matrices.md), with six cases at a time.
- **Symptom:** `ingress10_drop_512k` was cleared after 2.024 s, and `ingress10_deep_drop` had 9 stalls, the first 5 s after the drop.
- **Cause:** Unknown. The logs were not kept. [A later fix](both-directions-detected-late.md) detects a relay's ingress sooner, but we have not shown that it applies here.
- **Attempt to reproduce:** Each case passed once with real processes on idle cores at `5a23a5c`. With `drop_matrix --simulate` under `profile`, 11 seeds of the first case were cleared within 0.57 s, two of them without an
  overcommitment. Seven seeds of the second were cleared within 1.2 s. All 18 met every target, so we tried no change.
  On `9480eef` the first case passed, and the second had no stall, but was detected after 1.04 s on `regional` and cleared after 2.10 s on `rural`.
- **Test:** None fails. The simulated links lose nothing when their queues overflow, and the simulated nodes do not compete for CPU time.
- **Cost:** None, as nothing changed.
