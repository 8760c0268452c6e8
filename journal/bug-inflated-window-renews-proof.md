# The highest of several scattered windows renewed a proof from before a drop

- **Finder:** simulation seed 4016525.
- **Symptom:** 1.25 s after a shared link fell to 49.2 Mb/s, just below its full relays, a resume raised its reservations to 51.9 Mb/s (P1).
- **Cause:** Behind full relays, a probe renews the best proof up to what its window carried, and the highest renewal of the last second counted. The four windows
  since the drop carried 54.0, 53.5, 49.3 and 49.3 Mb/s. All had a standing queue, but a queue capped earlier results only at under 75% of the offer.
- **Fix:** If several probes of the last second had a standing queue, their mean caps the rates that are not proven: renewals, and the cover of the logged load.
- **Test:** `SharedLinkEstimatorTest.QueuedProbesRenewAProofOnlyUpToTheirMeanRate`.
- **Cost:** Behind full relays `measured` is a few percent lower, so a failover there needs others to shed load more often. The mean can still be too high, by less.
