# `restore` failed for good on large records

- **Finder:** The model tester of the operator's procedures.
- **Symptom:** `etcdserver: request is too large`, with 70 titles that had four versions and long descriptions.
- **Cause:** A transaction had 60 records, whatever their size. Other limits were lower than what `ingest` accepts too:
  256 MiB for a backup or an inventory, and 64 KiB for an origin's report.
- **Fix:** A transaction has at most 256 KiB of records. A record above 32 KiB drops the labels of its retired versions,
  and a report omits those versions. Backups and inventories may have 2 GiB.
- **Test:** `RestoreTest.RecordsMayExceedTheRequestLimitOfTheStore`. No test has a backup above 256 MiB.
- **Cost:** A retired version of a large record shows the name in its catalog file.
