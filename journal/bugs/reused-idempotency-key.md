# A former `media_url` served the bytes of a later play

- **Finder:** the model tester of the streams.
- **Symptom:** After a stream had ended, a play with the same `Idempotency-Key` got the same ID and the same `media_url`. A
  request for the former URL with `Range` then got bytes of the new playback. A stock player's cookie did the same.
- **Cause:** The key determines the ID, and every stream's playbacks were numbered from 0. A cookie named no playback.
- **Fix:** The first playback index has 22 bits of a hash of the admission's generation, which is unique, and a cookie has the index.
  A longer ID was rejected, because controllers of 0.2.0 would refuse it. Remembering ended streams would need unbounded state.
- **Test:** `StreamIdentityTest.AFormerPlaybackDoesNotLocateALaterPlayWithTheSameId`; the two tests of a stopped stream in
  `test_stream_continuity.py`.
- **Cost:** One reuse in 4 million still collides. A path with the number of seeks, such as `/media/0`, stays valid and unprotected,
  because the docs showed it and two model testers had built it themselves. About 5 bytes in each stream record. The former `id` still names the new stream in `PATCH` and `DELETE`, for the same caller.
