# Compacting the audit archive

## Problem

A play took about 650 bytes of the archive, so the default 16 GiB held four hours of a peak. The aim is a quarter, about 160, without losing anything that `GET /v1/log` returns.
[An earlier attempt](audit-archive.md#bytes-for-each-play) got 303 bytes from zstd, beside the index, and concluded that schedules, IDs and keys are nearly random.

That was wrong for the schedules. Reading the records showed that most numbers follow from others:

| Field | Follows from |
|---|---|
| A fetch schedule, about 50 bytes | The send schedule: the same segments, first at 11/10 of the rate and then 0.5 s earlier |
| The first point, `initial_guard_us`, `skipped_delay_us` | The guard margin and the splice |
| `clock_origin_us`, `planned_at_us`, both generations | The batch's time and the previous record |
| `backup_buffer_bytes`, `fetch_floor_bps` | 3/5 of the relay's buffer, and the send floor |
| The title, the region, a node's hello, the set of a message's fields | A dictionary |

What remains is mostly the stream's ID, its playback index, the send schedule and the path.

## Options

| Option | Bytes for each play | Why not |
|---|---|---|
| The plain files | 528 and 85 of index | |
| zstd in blocks of 64 KiB, with that index | 303 and 85 | Misses the aim |
| Columns, and zstd for each block | Not built | About 100 columns each need a table in every block, so blocks must be large, and a lookup decodes one |
| Referring to the stream's previous record | Not built | At a peak a segment spans under a minute, and a stream an hour. It would gain only on short test logs, and chain the segments |
| Omitting the snapshots | Not built | `check` starts from one once the retention has deleted the log's start |
| **Predictions, and one static rANS model for each segment**, in blocks of 8 KiB | 135 with the index | Lookups took 3.6 times the CPU time |
| The same in blocks of 2 KiB | **139** | Chosen: 2.5 times |

The codec works on the protobuf wire format with a frozen table of fields, so a stored file does not depend on later `.proto` files, and an unknown field is kept. The plain file is deleted only
after every block has been decoded and compared, and the new file is synced and read back. It needs no library.

## Result

`audit_archive_benchmark LOG_FILE`, CPU time on a busy host, with the files in the page cache. Both logs are of separate machines with TLS, stops, seeks and pauses. The predictions were written from the first.
The second came later, has titles of 5 Mb/s and many cache windows, and was not tuned to.

| | 132,000 plays: plain | Compact | 195,000 plays: plain | Compact |
|---|---|---|---|---|
| Bytes for each play, with the index | 612 | **139** | 899 | **200** |
| A stream's events | 0.21 ms | 0.52 ms | 3.5 ms | 6.9 ms |
| The same, searching an event's own batch in memory | | | 1.6 ms | 5.0 ms |
| A page of 1,000 events | 15 ms | 38 ms | 98 ms | 311 ms |
| The same, with that search | | | 67 ms | 202 ms |
| Every batch, serialized | 0.44 s | 1.1 s | 0.85 s | 2.2 to 2.8 s |
| The compaction | | 39 µs a play | | 56 µs a play |

**The second log misses 160**, at 22% of its plain size. **Queries are slower:** 1.4 to 3 times the CPU time of 0.3.0's code. The decoder reads about 90 symbols for a record and then writes
protobuf that is parsed again; its profile is flat. Decoding straight into messages would tie the format to the `.proto` files. At 10,000 plays a second, the compaction takes half a core.

## What failed

A model tester replaced both controllers' disks in turn, and lost three quarters of the events. A fetch writes plain segments faster than they are compacted, and the size limit deleted the oldest.
A fetch now waits at the limit while a compaction runs, and the limit tolerates three plain segments meanwhile. `FetchKeepsBatchesThatFitTheSizeLimitOnlyWhenCompact` tests it.
A fetch still transfers plain batches, so filling an empty disk with a full archive is bound by the compaction, at about 14 MB of batches a second: over an hour for 16 GiB. Copying the compact files is not built.
