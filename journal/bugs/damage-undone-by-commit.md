# A test of a damaged batch failed under load

- **Finder:** one run of `scripts/sanitize asan` on a busy host.
- **Symptom:** `SingleMemberTest.DamagedBatchIsNotServed` read its batch successfully, after it had seen the damage.
- **Cause:** The test's error. etcd's next commit, within 100 ms, overwrote the damage with an intact copy, probably the one that its write transaction keeps of a small bucket.
  With a delay of 300 ms before the read, 39 of 40 runs failed, and each had read the intact batch.
- **Fix:** The test repeats the damage until a read is refused, and fails if any read returns other bytes than the batch's.
