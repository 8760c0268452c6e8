# A drop of both directions of a relay is detected late (partly open)

**Finder.** The drop matrix; it is a known exception of P3.

**Symptom.** Four of six relays dropped from 130 to 80 Mb/s in both directions, at `byte_scale` 1 on `regional`, on a busy machine. In 4 of 11 runs a link was detected after 1.01 to 1.62 s.
All were cleared within 1.8 s, and none stalled. 36 simulated runs had no violation.

**Cause.** Acknowledgements wait for 75 ms in the ingress queue, so TCP sends at about the egress's new rate, and its queue stays under 25 ms for 0.5 s. Those samples look like a drop of the ingress alone, and do not count.

The ingress was late more often, also in 3 of 6 runs in which only it dropped. In three traces it carried exactly its new rate behind a queue of 70 to 80 ms, but most samples of its padding
did not count as backlogged, so each probe blamed the peers. We infer that the sources reported being busy.

**Fix, for the ingress.** Only a relay's own ingress delays both origins and other relays. If all of those delays exceed 50 ms, the sample counts as saturated.
Three of four relays lost 40% of 37 Mb/s, at `byte_scale` 1/16, on `regional` and `rural`, on a busy machine. The first two rows ran alternately.

| Variant | Ingress limits that took over 1 s |
|---|---|
| Fixed | 0 of 12; at most 0.69 s |
| Unchanged | 4 of 12, three of them not before the run ended |
| Unchanged, earlier runs | 5 of 12 |

In those runs the egress shed load first, so no late ingress broke P3. With the fix, 12 further runs dropped only the egress, only the ingress (by 40 and 80%), the origins, the backbone, or the backbone and
the egress. None lowered the limit of another node's link or of the opposite direction.

**Attempts, for the egress.** Both ran together.

| Change | Result |
|---|---|
| A queue of 12 ms counts, instead of 25 ms | 0 of 4 runs were late (at most 0.93 s), and 3 runs that dropped only the ingress had no false egress limit. The worst estimates were 12 to 24% low |
| One precise probe suffices for a small drop with a queue in both directions | The model detects a 10% drop within 500 ms, as an earlier estimator did, instead of after 1.03 s |

Neither was kept. A threshold of 5 ms with a single probe gave [two false drops in each run](../uneven-acknowledgements.md), and seven runs cannot show that 12 ms is safe, above all on `rural`.
The simulation has no one-way delays, so it cannot show that either. The threshold cannot help the traced ingress, whose queue was far above it, and no egress of the runs above took over 0.71 s.

**Test.** `ingress_queue_test.cc`, and for the egress two expected failures in `estimator_exceptions_test.cc`.

**Cost.** A relay of 0.2.0 does not discount its own egress queue. If both observed peers are such relays with a queue of over 50 ms while the paths from the origins have one too, a healthy ingress can get a limit. Not measured.
