# A completely cached title needed an origin

- **Finder:** the model tester of the data plane
- **Symptom:** With its only origin down, a protected stream of a pinned title could not seek or resume.
- **Cause:** The path search failed without an origin before it looked for a copy.
- **Fix:** Without an available origin, the search accepts relays whose copy is complete. The path still names an origin,
  which carries no load. New plays are admitted in the same way.
- **Test:** `SeeksAndResumesWithoutAnOrigin` and `OnlyACachedTitleIsAdmittedWithoutAnOrigin` in
  `tests/admission/closure_test.cc`.
- **Cost:** None known.
