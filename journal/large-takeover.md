# Taking over a million streams

## Problem

A takeover at 890,000 streams delayed plays by up to 2.8 s, against a target of 1.5 s, and refused
1,482 with `no_backup`. Claiming the log takes 0.6 s of that at any size.

## Changes

They were timed together, because a run takes over a minute to reach its size.

- Calls waited a fixed 400 ms for the nodes, but a relay is up only once its report of all streams has
  been processed. They now wait while first answers keep arriving, for at most 1.5 s.
- The new leader scheduled a vanish check for every stream before it sent a command. It now copies the
  IDs and schedules 2,000 at a time, by when most streams need no check.
- A report cost two dependent cache misses and an insertion in a hash set. A first pass now prefetches
  the entries of a message, and the set is an intrusive list.
- The standby restored every record of a snapshot. At 27,000 records a second and about 45 us each,
  that is more than its core thread has. It now skips a generation that it holds.

Not built: counting a relay as up before its report. A takeover loses the holds, so the report is what
releases stale streams before new ones are admitted.

## Result

`bench-control`, one shard, 750 relays and 400 origins (emulated), 3,000 titles of 6 minutes,
`byte_scale` 1/16, on a shared machine. 20,000 plays a second were offered, more than it admitted.

| Version | Streams | Longest delay of a play | `no_backup` | Lost |
|---|---|---|---|---|
| Before | 890,000 | 2.8 s | 1,482 | not recorded |
| After | about 1,030,000 | 2.1 s | 0 | 0 |
| + at most 1,024 waiting calls between two flushes | about 1,100,000 | 1.7 s | 0 | 0 |

Each row is one run. The last had more of the machine (it admitted 16,000 plays a second before the
kill, against 10,000), so part of its gain is not the change's.

## Four shards

`control_plane_tenfold.toml` ran once, with 3,000 titles, for 230 s with the kill at 220 s. The load
average was about 185 on 32 cores, and no core thread got more than 0.7 of a core when sampled.

It ended with 1,933,000 streams in 13 GB of controllers, and admitted a mean of 14,000 plays a second.
In the last 20 s the median was 220 ms and the p99 11.8 s, including the wait for one of the load
generator's connections. The standby claimed the log 0.66 s after the kill. 373 plays got `no_backup`.

22 calls named a stream that the controllers no longer had, which fails the run. Each spanned the
takeover or followed it by a second, and took at least 13.5 s. slow-controller-and-vanishing.md has
the cause.

A cost that short runs do not show: with 750 relays in a region, looking for the cached copies of
popular titles took a fifth of the busiest core thread.
