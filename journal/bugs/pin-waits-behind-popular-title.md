# `pin` cached nothing while another title had a viewer

- **Finder:** the model tester of the data plane
- **Symptom:** `pin` succeeded, and no fill started until the last viewer of a cached title had left.
- **Cause:** Nothing evicted a copy for a pin, and a popular title could take the space again.
- **Fix:** The pinned titles' missing bytes count as used. Copies with the fewest users are marked as displaced, if an origin
  has room for their users. Those streams move to an origin, and the unused copy is evicted.
- **Test:** `MovesToAnOriginSoThatAPinnedTitleFits` in `tests/admission/closure_test.cc`.
- **Cost:** A pin still waits for a title whose viewers no origin could carry.
