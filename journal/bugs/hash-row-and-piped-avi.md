# A row `#1.mp4` was dropped, and a piped AVI file was refused

- **Finder:** The model tester of publications, after the first fixes.
- **Symptom:** The row was taken for a comment, with exit status 0. The file "states 42949673.0 s".
- **Cause:** A line with `#` and no delimiter was a comment. FFmpeg's placeholder was taken for a frame count.
- **Fix:** A line that names an existing file is a row, and the placeholder states no duration.
- **Test:** `ALineThatNamesAFileIsNoComment`, `AcceptsAnAviFileThatWasWrittenToAPipe`.
- **Cost:** None known.
