# A drop of both directions of a relay is detected late (open)

**Finder.** The drop matrix; it is a known exception of P3.

**Symptom.** Four of six relays dropped from 130 to 80 Mb/s in both directions, at `byte_scale` 1 on `regional`, on a busy machine. In 4 of 11 runs a link was detected after 1.01 to 1.62 s.
All were cleared within 1.8 s, and none stalled. 36 simulated runs had no violation.

**Cause.** Acknowledgements wait for 75 ms in the ingress queue, so TCP sends at about the egress's new rate, and its queue stays under 25 ms for 0.5 s. Those samples look like a drop of the ingress alone, and do not count.
A late ingress was not traced; it was also late in 3 of 6 runs in which only the ingress dropped.

**Attempts.** Both ran together.

| Change | Result |
|---|---|
| A queue of 12 ms counts, instead of 25 ms | 0 of 4 runs were late (at most 0.93 s), and 3 runs that dropped only the ingress had no false egress limit. The worst estimates were 12 to 24% low |
| One precise probe suffices for a small drop with a queue in both directions | The model detects a 10% drop within 500 ms, as an earlier estimator did, instead of after 1.03 s |

Neither was kept. A threshold of 5 ms with a single probe gave [two false drops in each run](uneven-acknowledgements.md), and seven runs cannot show that 12 ms is safe, above all on `rural`.

**Test.** Two expected failures in `estimator_exceptions_test.cc`.

**Cost.** None.
