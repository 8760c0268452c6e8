# A seek ahead of a fill waited twice its stated time

- **Finder:** the model tester of the data plane
- **Symptom:** The reply stated 16 s, the stream started after 30 s, and seeks in between were refused.
- **Cause:** The stated wait ended when the fill was one client buffer ahead. A busy scene is faster than the fill, so it
  needs a greater lead.
- **Fix:** The wait is the latest, over all later keyframes, of the fill's arrival less the time at which the stream needs
  those bytes.
- **Test:** `FillDelayTest` in `tests/admission/closure_test.cc`.
- **Cost:** The stated wait is an upper bound, and up to one keyframe interval's transfer longer than before.
