# A title got the subtitles of a neighboring file

- **Finder:** The model tester of the catalog.
- **Symptom:** `Harbour` had the text of `Harbour.2.en.srt`.
- **Cause:** Only a media file with the whole stem and the same extension was considered.
- **Fix:** A subtitle file belongs to the media file with the longest matching stem.
- **Test:** `ManifestRowTest.SubtitlesBelongToTheFileWithTheLongestStem`.
- **Cost:** None known.
