# The values of a catalog file's schedules were not validated

**Finder:** The fuzz target `catalog_ladder`.

**Symptom:** A publisher could store negative offsets, or a curve rate below the schedule's peak.

**Cause:** Only the checksum and the structure were checked.

**Fix:** `ValidateLadderValues` runs whenever a ladder is loaded, so a publication of such a file is refused.
It cannot show that the schedules belong to the media.

**Test:** `CatalogSafetyTest.RefusesInvalidSchedulesWithACorrectChecksum`.

**Cost:** One pass over the ladder at a title's first use. Not measured.
