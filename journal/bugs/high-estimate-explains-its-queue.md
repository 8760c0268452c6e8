# A shared link's limit that was 5% too high explained its own queue

**Finder.** A model tester of the proofs, and the drop matrix.

**Symptom.** A drop was detected in 0.3 s, but the link stayed overcommitted for 2.4 to 3.3 s.

**Cause.** The first long probe carried 625 Mb/s of a link of 574, which gave a limit of 603. The next ones carried 582, 541, 584, 586 and 572 behind a queue of 75 ms. A link that carries 95% of
its limit counts as full, which explains any backlog, and no two consecutive probes were below that.

**Fix.** On a link with a lowered limit and a queue of its own, a long probe that carries 95 to 97% of the limit lowers it. So do two whose mean is below it. A result counts as at least 95%, so that one
deflated probe costs little, and one under 85% is left to the detection of drops. Short probes scatter by 10%, and do not count.

**Test.** `limit_correction_test.cc`, with those rates.

**Cost.** Some streams change once more, and a limit can be up to 9% below the link's rate until the next remeasurement. A correction needs a long probe, which without any scatter is the remeasurement after 4 s.
