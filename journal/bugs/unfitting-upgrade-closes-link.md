# A viewer whose best rendition exceeds the whole link closed it

- **Finder:** the model tester of the ledger.
- **Symptom:** Under a cap of 12 Mb/s, one downgraded viewer of a 20 Mb/s title made the link refuse every play, for the reason `upgrade`.
- **Cause:** A stream that waited for an upgrade closed its links even if no departure could help.
- **Fix:** It closes no link whose limit, with the other shards' shares, is below that rendition's mean rate, or that could not carry the planned schedule when empty.
- **Test:** `ClosureTest.UpgradeThatExceedsTheEmptyLinkDoesNotCloseIt`.
- **Cost:** None. The viewer is still upgraded only to its best rendition, and not to one in between.
