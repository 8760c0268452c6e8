# A seek got 503 while its origin was silent but not yet down

- **Finder:** the project's documents.
- **Symptom:** With full origins, a seek in the 4 s after its origin fell silent got `node_unavailable`.
- **Cause:** Nothing can be added on the silent origin, and its backup capacity is free only once it is down. The leader gave a call up
  after 2.5 s.
- **Fix:** Those 2.5 s count from the time by which the stream's silent origin is down.
- **Test:** `SilentOriginSeekTest`.
- **Cost:** Such a call can take 4 s longer to fail. An origin that stays cut off from only the leader is [another bug](seek-on-cut-off-origin.md).
