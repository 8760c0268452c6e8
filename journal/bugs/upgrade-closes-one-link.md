# A downgraded viewer kept new plays off only one of its links

- **Finder:** a rerun of the script for [waiting viewers of another shard](shards-ignore-waiting-viewers.md).
- **Symptom:** For 12 s of its hold-down an origin stayed open, and another region filled it. 70 s after the recovery, 19 of 93 viewers were still downgraded.
- **Cause:** The test for an upgrade ended at the first link without capacity, and closed only that. Another run showed such a second link: the drop had also been blamed on the region's downlink, which is still open.
- **Fix:** It closes every link of the stream that is held down or lacks capacity.
- **Test:** `RecoveryOrderTest.ADowngradedViewerClosesEachLinkThatItWaitsFor`.
- **Cost:** Fewer plays while two links of a path recover.
