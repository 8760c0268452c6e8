# `--trust-disk` ignored what the supervisors could see

**Finder.** The project's documents recorded the loss; the developer found the avoidable cases by reading.

**Symptom.** With the option, two empty or old disks formed a quorum, although a disk with the confirmed writes survived.

**Cause.** The option skipped every condition of a start, not only that all supervisors answer.

**Fix.** It starts no empty disk, and the members that answer keep their order, so a quorum includes the most advanced
of their logs. Still open: a write that only the lost disk and the replaced contents of an old disk had. The remaining
disks are then byte for byte those of a history without that write, so no supervisor can detect it.

**Test.** `TrustedStartTest`, `test_trusted_empty_disks_form_no_quorum_beside_a_surviving_disk`;
`test_trust_disk_with_an_old_disk_keeps_confirmed_writes` remains an expected failure.

**Cost.** None.
