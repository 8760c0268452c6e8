# Compactions fell behind until the store was full

**Finder.** The model tester of the store.

**Symptom.** With 60,000 ingested titles the database grew for as long as plays arrived, until etcd raised
NOSPACE and every play got 503.

**Cause.** The supervisor requested a compaction every 0.5 s without waiting for the last one. etcd queues
them, and each visits every live key with a pause of 10 ms after 1,000. A trim also began with a read of the
whole log's key range, which etcd scans whatever the page size.

**Fix.** One compaction runs at a time, in the background, and the next starts after three times its duration.
A fixed interval was rejected because a long log exceeds any. A trim finds the first batch by a binary search
over single keys. A defragmentation is no longer repeated after 45 s.

**Test.** `EtcdMaintainerTest.RequestsNoCompactionWhileOneRuns`; `ShardLogTest` covers the search.

**Cost.** History is kept for up to five compaction times longer than 15 s. A trim takes about 25 more reads.

With the fix, on three shared cores, the file grew from 25 to 37 MiB in 485 s at 75 to 415 plays a second. A log of 600,000
batches was trimmed in about 25 s without a takeover.
