# A deep drop evicted cache fills that viewers used

- **Finder:** the model tester of the core.
- **Symptom:** After an 89% drop of the only origin, 40 of 80 viewers stayed admitted on an evicted fill and stalled for good. A 70% cap suspended 104 of 120, although the fills of the lowest
  rendition fitted. A drop of one of two origins suspended 82 of 100.
- **Cause:** A drop's only option for a fill was its eviction, in table order. Its users were then forced onto an origin with their schedules unchanged, and nothing suspended one that did not fit.
  A forced change that waited for the log also kept its link from being cleared as an idle one.
- **Fix:** A fill with users moves to another origin, or else slows down; the top rendition's fill can stop, but keeps its bytes. Evicting it would also discard the frames before a switch, so that no viewer
  could change to the cached lowest rendition. A stream that its fill cannot supply takes an origin with capacity, the cached lowest rendition, a lower rendition from an origin or a forced change, in that order.
  Otherwise it is suspended before it stalls. A slowed fill accelerates once that fits.
- **Test:** `tests/admission/fill_drop_test.cc`, `tests/integration/test_simulated_cache_faults.py`.
- **Cost:** After a recovery, a slowed fill runs at 2.5 times the playback rate, and not at its former rate.
