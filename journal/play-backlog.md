# A backlog of plays on one machine

**Problem.** 16,000 plays within a second, during 2,000 a second, never drained. From 7 s later nobody played, about 1,800 plays a second got `no_reply`,
891 to 2,991 viewers stalled, and over 24,000 admitted streams vanished without a stop.

All runs: `bench` on a 32-core virtual machine, TLS, `byte_scale` 1/16, round trips of 20 and 10 ms, 24 relays, `measure_capacity = false` unless stated. The backlog
arrives from 20 to 21 s, and each viewer stops 6 s after it pressed play. Each row is one run. Temporary counters in the client gave the rates.

## Causes

| Each second | Before the backlog | At 28 s |
|---|---|---|
| Attempts of calls | 4,100 | 24,000 |
| TCP sockets opened | 4,100 | 98,000 |
| TLS handshakes begun; completed | 4,100; 4,100 | 9,100; 700 |
| Segments that the viewers retransmitted | 100 | 204,000 |

That machine lost 2 to 4 cores to steal. These figures are from the second row of the table of options, because the unchanged code collapsed there before the backlog, perhaps because a profiler ran.

| Cause | Kind | Change |
|---|---|---|
| Each stop opened a TLS connection, which was half of all handshakes. The backlog's stops were a second backlog | Product | The stop uses the media connection, and is hedged 1 s later |
| An attempt raced up to five sockets, each of which TCP also repeated | Product | Racing ends after 1 s, and one socket remains |
| The handshakes of abandoned and expired attempts ran to their end | Product | Closing a connector ends its handshake, and an expired one does no public-key operation |
| A relay could not tell a failover's handshake from a play's | Product | Plays and stops offer an ALPN protocol that lowers their own priority. It needs no credential, unlike a ticket, which a backup relay could not verify |
| The delay line carries about 120,000 packets a second each way. Past that, we infer that its device queues delay SYNs beyond the racing time; its lateness does not include them | Testbed | See the next row |
| The generator paced plays by its handshake thread, which is idle while SYNs wait | Testbed | A window counts plays until they have a TCP connection and that thread has reached them. It shrinks at 50 ms of queueing, and ignores the servers' latency |
| The backlog's rate chose 90 load processes, whose polling took 1.2 cores more than that of 32 | Testbed | Their number follows the rate only up to the CPU count, or 32 |

The window keeps the plays in order, sends every one, and counts its wait as latency. It does mean that this machine offers the servers at most about 6,000 attempts a second.
Only separate machines can offer them the whole backlog at once.

## Options

The changes landed together, so we have no figure for each by itself, except that steady handshakes fell from 4,100 to 2,000 a second. The first two rows ran on the slower machine.

| Variant | `no_reply` | Refused | Stalls | Startup is normal from |
|---|---|---|---|---|
| Unchanged, 42 s | 45,048 | 0 | 4 | Never |
| The former pacing with batches of 4, newest first, and also for stops | 19,229 | 0 | 798 | Never |
| These changes, with 90 processes | 0 | 52 | 0 | 32 to 34 s |
| **These changes** | 0 | 1 | 0 | 30 s |
| A minimum window of 2, and 25 ms of queueing | 0 | 0 | 0 | 30 s |
| The same, and 10 threads for the access path | 0 | 1 | 0 | 30 s, with 13 reconnections instead of 472 |
| 10 threads, and play handshakes at normal CPU priority | 0 | 20,575 `no_cpu_time` | 0 | 24 s |
| 10 threads, `SCHED_IDLE` for play handshakes, 100 ms of queueing | 0 | 1,945 | 49 | 30 s |
| A play's first hedge 1 s later | 0 | 0 | 0 | 28 s |
| The `load` of 0.3.0 | 24,792, of which 356 between 30 and 32 s | 51 | 0 | Not by 42 s: p50 349 ms, p99 4 s |

We guessed that plays whose viewers had already stopped kept the queue full. They cost no media, and drain faster than others.

## Result

The runs above lasted 40 to 44 s. These are the whole 60 s, with 136,000 plays. None had a play without a reply, a stall or another violation.

| `measure_capacity` | Refused | Startup is normal (p50 100 ms, p99 under 135 ms) from |
|---|---|---|
| `false`, three runs | 14; 5; 0 | 30 s; 30 s; 28 s |
| `true` | 1 | 32 to 34 s |

## The limit

A steady 2,000 plays a second take 21 of the 32 cores, or 10.5 ms each with their media: the delay lines 3.9 cores, the viewers 5.2, the relays 6.6, and the controllers, stores and origins
at least 2.8. During the backlog about 4 cores stay idle, so 7 remain for it. Its handshakes alone take 2.6 ms each (viewer 1.4, relay 1.2), which is 42 core-seconds, or 6 s.
So this machine cannot be normal 5 s after the backlog while it admits those plays. It takes 7 to 9 s.

## Next

1. A play that waits in a live relay's queue is hedged after 0.42 s, which here adds about half again as many attempts. Hedging 1 s later ended the backlog 2 s sooner, but breaks the bound of an admission
   outage when a relay is cut off from the leader. A relay could send an interim response while the leader answers it, upon which the client would postpone its hedge.
2. Attempts at controllers are not cancelled when their call ends. They only expire.
3. Seeks and pauses could use the media connection too.
4. The simulation sends each stop on a new connection, and has no handshake queue.
