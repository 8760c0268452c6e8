# One damaged store disk was served and copied

**Finder.** The model tester of the store.

**Symptom.** After a power loss, one flipped bit in one member's database undid a takedown or stopped the
replay. The third member then discarded its intact disk and copied the damage.

**Cause.** etcd's database has no checksums, and the only test for damage was that etcd exits.

**Fix.** The supervisors compare digests of the keys and values at a common revision: from the bbolt files
before a start without a quorum, and through etcd before a rejoin and periodically. A member that differs from
two equal ones rejoins; one that differs from one waits. Checksums in the values were rejected: they cover
neither lost keys nor existing data, and an older controller would keep a stale one when it rewrites a record.
They were [added later](damage-under-running-etcd.md) for readers.
etcd's `HashKV` needs a quorum first and blocks writes while it runs. Still unchecked at a start: the
revisions that only the most advanced file has (about 100 ms), and most of [etcd's metadata](damaged-etcd-metadata.md).

**Test.** `tests/integration/test_store_damage.py`, `tests/store/etcd_digest_test.cc`.

**Cost.** A supervisor reads its database at each start, a rejoin first reads both other members' keys, and
each member spends up to 1% of the time on comparisons; not measured. With one damaged and one old or empty
disk, the store waits for the operator instead of choosing at random.

One rejoin with 600,000 keys took 47 s on three shared cores; the comparison's part of that was not measured.
