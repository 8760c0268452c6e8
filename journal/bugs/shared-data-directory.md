# Origins that shared a data directory deleted their only copies

- **Finder:** The model tester of upgrades.
- **Symptom:** After the retention time, 11 of 20 titles were on no disk.
- **Cause:** Each origin confirmed the other's files as its own replica.
- **Fix:** An origin or controller locks its `titles/` directory.
- **Test:** `TwoOriginsCannotShareADataDirectory`.
- **Cost:** None known.
