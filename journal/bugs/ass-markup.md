# ASS drawings, comments and escapes reached viewers as text

- **Finder:** The model tester of the catalog.
- **Symptom:** Cues such as `m 0 0 l 100 0` and `20\hkm`.
- **Cause:** FFmpeg's WebVTT encoder passes them through.
- **Fix:** The script is reduced to its visible text and three tags before that encoder reads it, which keeps bold and
  italic styles.
- **Test:** `IrregularSourceTest.KeepsOnlyTheVisibleTextOfAss`.
- **Cost:** None known.
