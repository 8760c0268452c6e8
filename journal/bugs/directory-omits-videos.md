# `ingest DIRECTORY` omitted video files silently

**Finder.** The model tester of the pages and media.

**Symptom.** Files such as `.m2t` and `.f4v` got no message.

**Cause.** The list of extensions lacked them, and other files were ignored.

**Fix.** The list has 21 more, and a warning counts the skipped files by extension.

**Test.** `TrackSpanTest.ADirectoryCountsTheFilesThatItSkips`.

**Cost.** The same directory can give more titles.

At first, `film.h264` then took the ID of `film.mp4` and replaced its title, as a model tester found. A file with one of the new
extensions is now skipped if any other has its ID; see `AnIntermediateFileDoesNotTakeTheTitleIdOfAFilm`.
