# Snapshots inside the log

## Problem

Replay must be bounded. At about 200 bytes a stream, the state of 200,000 streams is 40 MB, far
above etcd's request limit, and serializing it at once would stop the core thread for much longer
than the 25 ms decision target.

## Options

These were compared on paper; only the last was built.

| Option | Cost |
|---|---|
| Serialize on the leader and store chunks under separate keys | The pause above, a second format, a second read path, and clean-up of half-written snapshots. |
| Let the standby write the snapshot | No pause on the leader, but the standby is blind while it writes, and a shard that has lost its standby never trims. |
| `fork` and write from the child | Unsafe in a threaded process, and outside the deterministic core, so the simulation would not cover it. |
| Every record holds its subject's whole state; the leader repeats each live record, a few hundred in each batch | Chosen. |

With whole-state records, a snapshot is ordinary log traffic: it is fenced, replayed and simulated
by the code that exists anyway. A snapshot starts when the log has grown by three entries for each
live stream, so snapshots are at most a quarter of the log.

## Details that were easy to get wrong

- A stream with a pending change is skipped until that change ends, because the planner shows a
  reservation that may be aborted.
- A stream gets its table entry when it is planned, not when it is durable. Otherwise a stream whose
  first record was in flight at the snapshot's start would be in neither the snapshot nor the log
  after it.
- The archive can hold trimming back to a point before a snapshot's start, so a reader that meets a
  gap skips batches until one starts a snapshot.
