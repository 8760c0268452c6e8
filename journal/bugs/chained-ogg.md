# A chained Ogg file was published with only its first link

**Finder.** The model tester of the pages and media.

**Symptom.** 6 s of 14 s, with exit status 0.

**Cause.** FFmpeg stops at the second link, as if the file ended.

**Fix.** `ingest` recognizes that message, and refuses the file.

**Test.** `EditedSourceTest.AChainedOggFileIsRefused`.

**Cost.** None.
