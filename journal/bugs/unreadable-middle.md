# A file with an unreadable middle passed for a recording with a pause

- **Finder:** The model tester of publications, after the first fixes.
- **Symptom:** Half of a Matroska or WMV film, a cut fragmented MP4 file or a cut trace replaced the complete title.
- **Cause:** The demultiplexer skips zeros, and the gap was then closed. The check of a shorter replacement trusted any
  container that can state a duration, and exempted traces.
- **Fix:** A gap in the video together with an error of the demultiplexer is refused. A shorter replacement needs
  `--allow-shorter` unless the file states the title's duration.
- **Test:** `RefusesFilesWhoseMiddleIsZeros`, `KnowsWhichFilesStateTheirDuration`,
  `test_a_cut_trace_does_not_replace_its_title`.
- **Cost:** A shorter trace needs the option too.
