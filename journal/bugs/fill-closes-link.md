# A cache fill that could never fit closed its link

- **Finder:** the model testers of the data plane and of the design
- **Symptom:** A pinned or popular title whose fill exceeds a link closed that link to all plays for as long as the demand
  lasted.
- **Cause:** Each failed fill closed the link. An earlier change had limited that to links on which viewers hold more than
  the fill needs, which hid the idle case and left the loaded one.
- **Fix:** A fill that exceeds the empty link closes nothing. A pinned title then fills at a fifth of the link, so that the
  pin has its effect.
- **Test:** `FillThatExceedsTheEmptyLinkDoesNotCloseIt` and `PinnedTitleIsCached...` in `tests/admission/closure_test.cc`.
- **Cost:** A slow fill is overtaken by streams, which use an origin until it is complete.
