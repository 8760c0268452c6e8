# One parked stream closed an idle region

- **Finder:** the model tester of guards and limits
- **Symptom:** Repeated locates of a parked stream that asked for an impossible rate kept every relay closed as
  `returning_viewer`.
- **Cause:** Every refused continuation closed the resource, whether or not the request could fit it.
- **Fix:** Only a request that fits the empty resource closes it. The impossible rate itself is gone with
  journal/bugs/locate-ahead-sheds-others.md.
- **Test:** `ParkedStreamThatExceedsTheEmptyLinkDoesNotCloseIt` in `tests/admission/closure_test.cc`.
- **Cost:** None known.
