# A link without playing streams stayed overcommitted

- **Finder:** a model tester's lead, confirmed by reading.
- **Symptom:** After a drop or a `cap` of a link that had only paused streams or cache fills, its reservations stayed above its limit (P3).
- **Cause:** Load was shed only when relays answered the progress queries of a round, and a round queries only playing streams.
- **Fix:** Maintenance sheds the load of a link whose round has no playing stream, with the same options.
- **Test:** `FailedRelayTest.ADropOfALinkWithOnlyAPausedStreamParksIt`.
- **Cost:** None.
