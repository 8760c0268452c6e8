# A node's measured rate was used for over a second

**Finder.** The simulation, in seed 292 of a build with another timing.

**Symptom.** A resume overbooked an origin 1.006 s after it had lost 89% of its CPU time.

**Cause.** A probe passed just before the drop. The next began 450 ms later and timed out after 500 ms, since it could not attribute the drop. Its report and the log took the rest.

**Fix.** From 800 ms after the last probe, `measured` is at most what the running one has carried.

**Test.** `measurement_age_test.cc`.

**Cost.** A few more log records while probes fail.
