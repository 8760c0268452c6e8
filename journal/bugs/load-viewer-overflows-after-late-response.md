# A generated viewer overflowed its buffer after a late response

- **Finder:** the checker, in a collapse on 48 machines (P4).
- **Symptom:** `overflow` at the very time of the `connected` event, in the one saved case after a resume that took 11 s.
- **Cause:** From the code: a late response puts the viewer behind the relay's clock, so it must limit its reads. But one unlimited read had taken the header and all media after it. `play` and the library always limit their reads.
- **Fix:** Reads are limited until the header has been handled.
- **Test:** None reproduces it.
