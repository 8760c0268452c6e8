# A full shared link renewed a proof that no longer held

**Finder.** The simulation; it was a known exception of P1.

**Symptom.** After a small drop of a full link, or of one within a full link, `measured` exceeded the link's rate until the limit fell.

**Cause.** [The best proof was renewed](../proven-rate.md) up to what a later window carried, and a queue behind the link that drains inflates a window. No origin can tell where its
bytes wait, so no tighter bound than the proof exists for a short probe.

**Fix.** Nothing is renewed. While requests need more than short probes prove, a long probe runs every 2 s.
We also tried that on links with a lowered limit. Two of 60 real drop runs then stalled viewers 9 to 11 s after a drop, so those keep only their remeasurements;
that the extra probes caused the stalls is not proven.

**Test.** `SharedLinkEstimatorTest.AnInflatedWindowKeepsNoFormerProof...`.

**Cost.** Fewer viewers on a full shared link, and a play that cannot queue is refused more often there. The played share in one simulated run each, `regional`, `byte_scale` 1/16. The chosen variant
was not measured; it probes a declared link as in the last column, and an undeclared one about as in the one before.

| Bottleneck | With renewals | Without | And long proofs on every link |
|---|---|---|---|
| A declared link | 0.887 | 0.851 | 0.854 |
| An undeclared link | 0.843 | 0.843 | 0.843 |
| A declared link, with two sites and regions | 0.872 | 0.750 | 0.773 |
| The same, undeclared | 0.840 | 0.742 | 0.788 |
| Three relays' ingress | 0.579 | 0.578 | 0.575 |
