# `test_black_box.py` counted its own pause as stalls

- **Finder:** continuous integration
- **Symptom:** In one run, 11 viewers that had just started got one of their first ten frames up to 0.57 s late.
- **Cause:** Stopping the test's client for 1 s gives the same pattern; stopping one relay, the origins or the store does not. Python's full garbage
  collections stopped that client for up to 0.44 s on a lightly loaded machine, against a margin of 0.5 s: they freed the previous test's 110,000 objects, on pages that a
  `fork` had made copy-on-write. The failed run has no record of its collections, so a pause of the whole machine is not ruled out.
- **Fix:** The tests collect garbage only between tests. The client's longest pause in the ten black-box tests was then 0.05 s. No limit, load or check has changed.
- **Test:** `test_garbage_collection.py`.
- **Cost:** One collection for each test.
