# The highest of several scattered windows renewed a proof from before a drop

- **Finder:** simulation seeds 4016525 and 4046461.
- **Symptom:** 1.25 s after a shared link fell to 49.2 Mb/s, just below its full relays, a resume raised its reservations to 51.9 Mb/s (P1).
- **Cause:** Behind full relays, a probe renews the best proof up to what its window carried, and the highest renewal of the last second counted. The four windows
  since the drop carried 54.0, 53.5, 49.3 and 49.3 Mb/s. All had a standing queue, but a queue capped earlier results only at under 75% of the offer.
- **Fix:** If several probes of the last second had a standing queue, their mean caps the rates that are not proven: renewals, and the cover of the logged load.
  So does the newest probe if it had one, because in the second seed three windows in a row were 16 to 26% too high. In 400 simulated runs on `rural` that
  kill one of four full relays and then drop the link, 7 overbooked it before, 1 with the mean alone, and none with both.
- **Test:** `SharedLinkEstimatorTest.QueuedProbesRenewAProofOnlyUpToTheirMeanAndNewestRates`.
- **Cost:** Behind full relays `measured` is a few percent lower, which did not show in 120 runs that only kill a relay: the slowest failover took 0.46 s on average, before and after.
  The cap is still too high if every window is.
