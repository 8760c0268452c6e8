# Long probes that scattered delayed the limit of a shared link

**Finder.** The drop matrix on `rural`.

**Symptom.** A 40% drop of a shared link was detected after 0.89 to 1.02 s in 5 of 85 runs that logged their probes.

**Cause.** Three long probes carried, for example, 38, 33 and 36 Mb/s of a link of 36. The second was over 10% below the first, so the rate counted as falling, and the count restarted.

**Fix.** With a standing queue on a known link, a falling rate lowers the limit at once after a long probe within 20% of it, as it did after a short one. The limit is within 4% of
the higher of two similar probes, and a further probe can lower it.

**Test.** `FalseDropTest.TwoLongProbesThatScatter...`.

**Cost.** A rate that really falls can change a stream twice.
