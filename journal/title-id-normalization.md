# Title IDs in several Unicode forms, and unknown manifest columns

**Problem.** A model tester ingested `Café.mp4` with the name that macOS writes (NFD). The typed ID (NFC) got 404, a replacement made a second title, and
`takedown` exited with 0 while the first one played.

| Option | Result |
|---|---|
| Convert every ID to NFC at the API and in `ingest` | Rejected. A title that 0.3.0 stored in NFD would be unreachable |
| Rename those titles once | Rejected. The ID is in the title's catalog file and so in its version, and in settings, backups and the origins' records |
| Compare modulo normalization everywhere | Rejected. Origins, the store's keys and the recovery code all compare IDs, and one that is missed leaks a title |
| Resolve a requested ID to the stored spelling where it enters: a play, a title route, a setting, a publication's first read | Chosen. Nothing stored changes, and an ASCII ID costs one scan |

A catalog of 0.3.0 can have both spellings. A takedown, an undo and a removal reach both; a play takes the exact one. The archive of 0.3.0 in
`test_released_state.py` has both cases.

**Manifest columns.** Refusing every unknown column would break documented manifests, and only warning would publish an embargoed title. So a name
that resembles a restriction refuses the whole manifest, and any other gets a warning. The doubtful names `country` and `release_date` are refused,
because a rename costs less than a leak. The list is a heuristic: a restriction under another name, or in a column without a name, is not refused. When rights
are built, their three columns become known ones and the list stays for their misspellings.

Of 100 spreadsheet-style variants of two manifests, none published a title of the one with `available_from`, and none lost a row of the other without an error.
