# A flipped bit gave a replica another title ID

- **Finder:** The model tester of the catalog. It was a lead from reading.
- **Symptom:** The replica counted as intact, but its damage and its inventory entry would be reported under the wrong
  title.
- **Cause:** `.manifest` has no checksum, and nothing compared its title ID.
- **Fix:** A replica whose manifest and catalog file disagree is ignored, and rebuilt from its own files.
- **Test:** `AnyFlippedBitOfAManifestIsRepairedFromTheLocalFiles`, which flips each bit.
- **Cost:** None known.
