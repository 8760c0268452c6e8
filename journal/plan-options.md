# One table of plan options

**Problem.** A seek, resume or failover went through 13 nested fallbacks in seven functions, and a drop through a
second fixed sequence. No record said which had been taken. To divide a drop among batches, the renegotiator added a
negative load to the live ledger, which every other check then saw.

## The table

A row applies to a *situation*, a set of facts such as "leaves its relay" or "the spare is in use". Some facts come
from the failures of earlier rows. The order is that of the old code, whose reasons are in
[renegotiation](renegotiation.md), [deep drops](deep-drop.md) and [small buffers](small-buffer-drops.md).

| Option | Result |
|---|---|
| One priority that only rises along the table | Not built: catching up may use the whole link, and the rows after it may not |
| One score across all of a drop's options | Not built. Bits removed are known only after a join, and depend on the slot. Options stay in order of harm, and streams are ranked within each |
| No undoing of downgrades | Tried. With 512 KiB clients and a 10% excess, the quality removal ratio was 1.16 against a target of 1.1. It is a row again |
| A batch's share in a copy of the link's load | Kept. The first batch of a drop under 5,000 streams took 32 to 42 ms, and 30 to 41 ms before |

## Streams that no option reached

- After a 95% drop of one of three origins, moves cleared the link, and the check for late streams ran only if an
  excess was left. The streams that stayed stalled behind the link's queue. They now move whatever the load is: 8 of 8
  simulated seeds of that case have no violation.
- Only connected streams were shed. A stream that had just moved to a link of 1 kb/s never connected, and kept the link
  overcommitted. Such streams are now the last row.
- On the rural profile, a viewer admitted just before a 90% drop connected after the round, and stalled. Viewers without a
  byte now get longer startups and take part in the check for late streams.

## The age of a report

Three constants assumed that a relay's report is fresh: 80 ms until a viewer is disconnected, 100 ms for the error of a
clock, and 500 ms until a commit. Each now adds the report's measured age and the relay's round trips.

## Congestion on a shared link

A viewer whose relay falls silent during a drop should reconnect to the same relay. That rule looked only at nodes, so a
drop of a backbone caused relay failovers across the same backbone. It now asks every link of the stream's claims.

## A declared link that drops from 10 to 6 Gb/s

Titles of 1.3 Mb/s, the regional profile, and a recovery after 10 s. One run each. `bench` used TLS on one machine of 8 cores.

| Run | Playing | Detected, s | Cleared, s | Stalls | Suspended | Full quality after, s |
|---|---|---|---|---|---|---|
| Simulated, `byte_scale` 1 | 5,641 | 0.55 | 0.82 | 0 | 0 | 33 |
| `bench`, 1/16, 5,500 viewers in 45 s | 5,329 | 0.62 | 1.39 | 0 | 0 | 25 |
| `bench`, 1/16, 7,000 viewers in 14 s, and the drop 2 s later | 5,404 | 0.70 | 4.12 | 29 | 0 | 27 |

In the last run, viewers stalled before the drop too, and 2,472 streams were off plan. We infer that the machine lacked CPU
time, and did not confirm it.
