# A ladder with a later 10-bit part was published

**Finder.** The model tester of the pages and media.

**Symptom.** Video that set-top boxes cannot decode, with exit status 0.

**Cause.** Only the first picture's format was checked.

**Fix.** That of every keyframe is.

**Test.** `EditedSourceTest.ALadderWithALaterTenBitPartIsRefused`.

**Cost.** A ladder's keyframes are decoded once; not measured.
