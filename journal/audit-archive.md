# Indexing the audit archive

## Problem

`GET /v1/streams/ID` lists every change of a stream that may be two hours old, and an operator looks
up a viewer within 30 days. A shard writes up to 40,000 records a second, and the archive holds up to
16 GiB.

## Options

They were compared on paper; only the last was built.

| Option | Drawback |
|---|---|
| Scan backward until the stream's first record | Two hours at 2,000 plays a second are several GB for one request |
| Keep each live stream's changes in memory | Lost at a restart, and no help for ended streams |
| SQLite with two indexes | Two random B-tree inserts for each record |
| A Bloom filter for each file | Each hit still parses a whole file |
| A sorted index for each file | 16 bytes for each distinct key of a batch |

An index is sorted once, when its file is sealed. The same entries serve lookups by stream, viewer,
type, sequence number and time, so there is one query path.

## Trimming

Any controller that has synced the batches may trim the log, not only the leader. A leader with a
full disk then needs no special case: its standby trims, and it fetches the gap later.

## A wrong guess

The shard's status was first cached for 200 ms, to protect the core thread from observers. The
two-shard test then admitted eight streams and read a count of 0; `drain` could have reported an empty
node in the same way. A caller now always gets a status taken after its call began. Concurrent callers
share one, and the next waits 20 times as long as the last one took.

## Bytes for each play

The aim is a quarter of about 650. We measured the archive of 132,000 plays in 164 s on separate machines, in which 41% of the streams ended. The index is not counted.

| Content | Bytes for each play |
|---|---|
| All batches | 527 |
| Of these: plays; stops; snapshots; nodes' capacities | 254; 47; about 100; 24 |
| All batches, with zstd in blocks of 64 KiB; at level 9 in blocks of 256 KiB | 303; 278 |
| The first of those without any schedule | 195 |

Schedules, IDs and keys are nearly random, so compression alone cannot reach the aim, and was not built. The archive would also have to omit the snapshots and the schedules, but
`GET /v1/log` is documented to return the batches with their exact schedules, which the checker needs. `status` now warns when the size limit shortens the retention.

That conclusion was wrong: see [Compacting the audit archive](audit-compaction.md).
