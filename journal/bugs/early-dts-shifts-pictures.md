# The first slides of a transport stream got wrong times

**Finder.** The model tester of the pages and media.

**Symptom.** With B-frames and frames 3 s apart, a picture came 3 s early, with exit status 0.

**Cause.** FFmpeg takes a DTS that is over 0.1 s before the file's start for a discontinuity, whatever
`-dts_delta_threshold` is.

**Fix.** Such a source is read with `-copyts -start_at_zero`, which disables that rule.

**Test.** `TrackSpanTest.ReorderedSlidesOfATransportStreamKeepTheirTimes`.

**Cost.** Such titles must be ingested again.
