# One wrong timestamp put the sound out of sync to the end

**Finder.** The model tester of the pages and media.

**Symptom.** One packet that was 0.5 to 2 s off shifted its track by that much, with exit status 0.

**Cause.** Its step back opened a segment for that track alone, while the opposite step counted as a gap.

**Fix.** Up to 2 s of packets between two steps that cancel are moved back before the segments are sought.

**Test.** `EditedSourceTest.OneWrongTimestampShiftsNoOther` and `TimestampOutliersTest`.

**Cost.** The probe holds 32 more bytes for each packet. A longer excursion of one track is still joined as a part.

A model tester found that an excursion of about 2 s in both tracks was first moved back in only one. One that lasts in another
track is now left alone; see `AnExcursionIsCorrectedInAllTracksOrInNone`.
