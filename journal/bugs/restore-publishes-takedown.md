# `restore` published a title that was taken down before the backup

- **Finder:** The model tester of the operator's procedures.
- **Symptom:** The title played after a restore that only a stale origin had answered.
- **Cause:** A backup of 0.2.0 has the takedown's revision without its flag, and only a higher revision was adopted.
  Omitting such titles from the backup, which was tried next, lets a stale origin add them again.
- **Fix:** A backup lists the removed and taken-down titles with their revisions. At equal revisions, a takedown is the
  later state.
- **Test:** `ABackupOverridesAnOriginThatMissedATakedownOrRemoval`, `AnOriginWithdrawsATakenDownTitleOfAVersion2Backup`.
- **Cost:** Backup format version 3, which 0.2.0 cannot read.
