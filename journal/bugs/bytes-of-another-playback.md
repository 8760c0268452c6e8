# An offset was answered with the bytes of another playback

- **Finder:** the model tester of the clients.
- **Symptom:** A download that resumed after `HEAD` got byte N of a new stream. A short range on a replaced `media_url`
  got bytes of the new playback.
- **Cause:** The stream of a probe was handed to the next request whatever its offset, with or without the probe's
  cookie. A probe is a heartbeat, whose playback index nobody checked.
- **Fix:** The cookie of a probe records how many bytes from 0 were probed, and a later offset gets 410 unless it is a
  probe with that cookie. A probe's playback index is compared with the stream's. The wrong bytes of
  `unsafe_local_zero_copy` are gone with that setting, whose refusal `cluster_config_test.cc` checks.
- **Test:** `test_byte_ranges.py`.
- **Cost:** A probe's cookie has one more field; both releases read both forms.
