# The charts' readouts were wrong

**Finder.** The model tester of the console.

**Symptom.** 33 of 99 positions of "Rate over time" differed from the API, by up to twofold. The curve gave a rate at a
buffer size below a rendition's minimum.

**Cause.** uPlot reads each series at its nearest point in either direction.

**Fix.** Every chart reads a series at its last point at or before the cursor, and shows nothing before the first.

**Test.** `test_schedule_readout_is_the_rate_at_the_pointer` and
`test_curve_readout_has_no_rate_below_the_smallest_buffer` in `test_console_views.py`.

**Cost.** None.
