# A title's last copy waited 30 minutes for a second one

- **Finder:** The model tester of the catalog.
- **Symptom:** After the loss of a site, titles with one live replica were refused with `no_backup` until the
  registrations expired.
- **Cause:** Only an expired registration changed the placement.
- **Fix:** Origins probe each other every 2 s. If origins that have been silent for 10 s leave a title with one copy,
  the next origin of the ranking copies it. Further copies still wait 30 minutes, so that a reboot does not move a whole
  disk.
- **Test:** `ReplicaDurabilityTest.TheLastCopyIsCopiedWhileItsPeerIsSilent`.
- **Cost:** One request for each pair of origins every 2 s. With `replica_count = 2`, an outage of over 10 s starts
  copies, which stay for the retention time.
