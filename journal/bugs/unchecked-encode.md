# Nothing compared a title with its source

- **Finder:** The model tester of the catalog. This is the common cause of several finds.
- **Symptom:** Each wrong assumption about FFmpeg gave a wrong title with exit status 0, as did a source that was
  largely undecodable.
- **Cause:** FFmpeg succeeds after it has dropped or shifted frames.
- **Fix:** The packaged title is compared with the source; `docs/ingest.md` has the tolerances. The expected frame count
  comes from a second output of the encode's own decoders, because packets are no frames in field-coded H.264, VP8 or
  AVI. Of 68 generated files in 20 containers, it refused one, rightly (`journal/bugs/held-pictures.md`). It does not notice a
  wrong picture, an error that a decoder conceals, or a shift that is undone before the end.
- **Test:** `ComparesTheFramesAndTracksWithTheSource`, `RefusesASourceOfWhichMuchCannotBeDecoded`.
- **Cost:** One short run of FFmpeg for each rendition and audio track; not measured. A recording that has lost over 2%
  and over 2 s is now refused instead of published with a warning.
