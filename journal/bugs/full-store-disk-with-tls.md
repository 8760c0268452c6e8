# With TLS, a full store disk stopped its supervisor and so the restart

**Finder.** The model tester of the disks.

**Symptom.** After a power loss, one supervisor exited at once, and the two intact members waited for its log
position for good.

**Cause.** Each start rewrote etcd's copies of the certificates, and a failure ended the process.

**Fix.** The copies are written just before etcd starts, and only if they differ. After three failed starts
the member ranks last.

**Test.** `test_member_that_cannot_write_its_certificate_blocks_no_restart`.

**Cost.** None.
