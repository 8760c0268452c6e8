# A play is refused as unmeasured while cache fills saturate the only origin

Still open; no fix has been tried.

- **Finder:** a model developer, from the set-up of the script for a seek ahead of a fill.
- **Symptom:** One origin of 6 Mb/s fills one relay's cache with a pinned title. Of 13 plays of it with `max_wait_s` 0, at least one gets 503 `no_capacity`, because the relay's ingress "has not been measured yet".
  Release 0.2.0 admits them, so a fix for 0.3.0 caused this.
- **Cause:** Not traced. Probably the full origin has no room for the padding that would prove a higher rate.
- **Test:** `test_unmeasured_ingress.py`, an expected failure.
