# After a relay's removal, a queued play without an origin blocked its region

- **Finder:** the model tester of the core.
- **Symptom:** One of a region's two relays was removed, and the only origin of a queued play's title failed. All 20 plays of a title on another origin were refused.
- **Cause:** [The earlier fix](queued-play-blocks-region.md) counted the removed relay, so the region seemed to wait for a backup relay.
- **Fix:** It counts the relays that exist.
- **Test:** `ClosureTest.QueuedPlayWithoutAnOriginHoldsBackNoOtherTitleAfterARelaysRemoval`.
- **Cost:** None.
