# One viewer of a cached title closed its region after a relay restart

- **Finder:** the model tester of the data plane
- **Symptom:** The stream never regained a backup, and every play of the idle region got 503 `no_backup`.
- **Cause:** A cached stream accepted only a backup relay with a copy, no copy was started for a title without recent
  requests, and each failed attempt closed the relay. A stream too large for every other relay closed it too.
- **Fix:** The stream moves to an origin with a backup, if one origin has room for all users of the title's copies. That
  condition keeps a premiere's viewers from taking the capacity that its new fill needs. A title with users keeps two copies.
  A relay or origin is closed only if another could be the backup once it has room.
- **Test:** `RegainsItsBackup...` and `StreamThatNoOtherRelayCanBackUp...` in `tests/admission/closure_test.cc`.
- **Cost:** Origin capacity for those viewers, until a new fill has passed them. A premiere's viewers stay unprotected for
  that time.
