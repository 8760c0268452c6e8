# A transport stream whose AAC sample rate rises is refused as damaged

Still open.

- **Finder:** the model tester of the operator's tools.
- **Symptom:** After a change from 24 to 48 kHz, "its video lasts 28.6 s instead of 20.0 s". From 32 kHz it happens if a PES packet has many frames.
- **Cause:** FFmpeg extrapolates the timestamps within a PES packet at the first rate, takes each next packet for a discontinuity, and shifts every track.
- **Tried:** With `-copyts` the duration is right, but the sound has 0.1 s of silence every 0.17 s, which is worse than the refusal. Splitting the file at the change would
  begin a part within a GOP, and was not built.
- **Test:** `SampleRateChangeTest.ExpectedFailureAcceptsAacWhoseSampleRateDoubles`.
