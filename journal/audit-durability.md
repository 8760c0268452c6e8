# Audit records on two disks

**Problem.** A controller trimmed the log 3 s after a snapshot, once its own archive was synced. With the standby
stopped and the leader then restarted on an empty disk, 1,787 of 3,233 batches were gone. A controller with gaps also
answered `/v1/events` with 200.

## When to trim

| Option | Verdict |
|---|---|
| Each controller writes its synced position to the store | The position outlives the disk that it describes |
| Ask the peer just before the trim (chosen) | A peer that is down, of release 0.1.1, or has a gap confirms nothing |
| Never trim without a peer | The store fills, and then no failover can be logged |
| Keep the 256 MiB limit for a lone controller | Counted in memory, so each restart resets it, and it ignores the quota |
| Trim alone once the store's used size is half its quota (chosen) | Covers restarts and all shards together |

A shard with one controller needs no rule of its own: it never has a peer, so the store is its second copy.

Keeping the log had a cost that the first design missed. Replay started at the first retained batch, so a leader that
restarted during a long outage of its standby would have replayed gigabytes before it admitted anybody. A store key now names
the last complete snapshot. Replay starts there, and the archive fetches earlier batches in the background, in bounded
key ranges, because etcd visits every key of a range whatever the page size.

## When to answer

A gap alone cannot mean "not caught up": the retention makes one at the start of every archive, and batches lost with
two disks would block queries forever. A gap counts until every peer and the store have answered that they lack it. The
retention's boundary is now kept in a file, so that a restart needs no peer to explain it.

An old disk has no gap, only an early end. So each query reads the end of the log from the store. Without a quorum it
asks the other controllers, which keeps events available during a store outage.

`/v1/events` is refused for any gap, also one that its page does not reach, because `previous_reservation` looks back
without limit. `GET /v1/streams/ID` must not fail a playing viewer, so it states `has_all_changes` instead.
