# The viewer page showed slides early

**Finder.** A model developer.

**Symptom.** At 1 frame a second, frames appeared 0.5 s early; at one in 3 s, up to 2.25 s.

**Cause.** Chromium does that with plain MP4 files too. From its source, probably because it counts display refreshes
for each frame and expires a frame by that count; not confirmed.

**Fix.** `ingest` repeats the pictures of a source whose mean frame interval exceeds 0.6 s four times a second, and
keeps each at its time. Two fixes in the page failed. Advancing every second frame by 40 ms or 160 ms, so that Chromium
sees a variable rate, left leads of up to 2.1 s. A continuous animation beside the video left leads of up to 0.9 s.

**Test.** `TrackSpanTest.SlidesAreRepeatedAndKeepTheirTimes`, and `test_slides_are_presented_at_their_times`, whose
`--ladder` case is an expected failure.

**Cost.** Such a title has a keyframe every 2 s, and is larger; not measured. A ladder is copied, so it keeps the
defect, as do earlier titles until they are ingested again.

A model tester found that the repeats first ended where the last slide begins, if the slides start late or state no durations.
They now reach the end; see `TheLastSlideKeepsItsDuration`.
