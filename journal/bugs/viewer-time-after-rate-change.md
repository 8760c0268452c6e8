# The viewer page's time was up to 1 s off after a seek at a variable frame rate

**Finder.** A model developer, by reading.

**Symptom.** The picture and the subtitles were those of another time.

**Cause.** The page needs the PTS minus the DTS of the title's first frame, and estimated it from the keyframe of the
seek.

**Fix.** The PMT before each keyframe states it, in a descriptor that other players ignore. A field of the catalog file
was rejected, because nodes of 0.2.0 would refuse that file.

**Test.** `test_picture_is_that_of_a_seeks_target_after_the_frame_rate_has_changed`.

**Cost.** A new encode has another version than one of 0.2.0. Earlier titles keep the estimate until they are ingested
again.
