# A limit that lost acknowledgements had lowered was no longer restored

**Finder.** The model tester who audited the tests.

**Symptom.** In the model of a link, a probe that ended before the timestamps showed the opposite direction's queue left a limit of under 30%. An earlier estimator revoked it. It was not seen on real links.

**Cause.** The revocation was removed when one-way delays replaced the rules about opposite drops.

**Fix.** A drop with an unsteady rate and no queue of its own is revoked if the opposite direction has a queue of 50 ms within 1 s, and this one still has none.

**Test.** `LinkEstimatorTest.ADeepDropOfTheOppositeDirectionRevokesARecentImpreciseDrop`, restored.

**Cost.** A bottleneck that discards packets without a queue is taken for healthy while the opposite direction has one, as it was when that queue came first.
