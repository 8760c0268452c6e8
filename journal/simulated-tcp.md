# Delay, loss and TCP in the simulation

## Problem

The simulation drew at most 3 ms of latency and no loss, and every seed passed. On separate machines
with a 60 ms access round trip and 0.5% loss, 75 of 544 viewers stalled with no fault at all.

## Options

| Option | Result |
|---|---|
| Add a random delay to each message | Rejected on paper. The stalls come from the congestion window, which is state |
| Simulate each packet and acknowledgement | Rejected on paper. A seed moves an estimated 200,000 packets, each with two events |
| Simulate bursts, and draw their fate when they are sent | Chosen |

A flow draws the number of packets until its next loss, and splits a burst there. It knows each burst's
arrival and acknowledgement time at once, so it needs a timer only while it has unsent or lost bytes.
For 200 seeds of the same build, `ideal` took 28 s of CPU time, `regional` 31 s, `rural` 33 s and
`poor` 41 s. The profile is flat: the event heap takes 12%.

With CUBIC, which the relay used then, seeds 1 to 200 failed 0 times on `regional`, 50 times on `rural`
and 124 times on `poor`, with the stalls of about 1 s that the real machines had shown.

## Comparison with `bench`

Both sides ran the product before any fix for lossy paths, so with CUBIC towards viewers. The scenario has
3 origins, 4 relays of 150 Mb/s, titles of 2 Mb/s, 4 MiB buffers, 100 viewers in 15 s and then 4 plays a
second for 45 s, and a relay kill at 35 s. `byte_scale` is 1, with TLS and a connection for each viewer.
Each figure is one run, and `bench` shared its machine with other work.

| | `rural`: bench | model | `regional`: bench | model |
|---|---|---|---|---|
| Admitted | 162 | 188 | 175 | 188 |
| Stalls | 54 | 47 | 0 | 0 |
| Decision p50, ms | 295 | 272 | 133 | 112 |
| Decision p99, ms | 570 | 548 | 451 | 172 |
| Startup p50, ms | 1,344 | 1,294 | 1,037 | 1,003 |
| Startup p99, ms | 2,463 | 1,617 | 1,565 | 1,214 |
| Seek p50, ms | 1,202 | 1,175 | 1,047 | 969 |
| Slowest failover, s | 1.21 | 1.08 | 0.81 | 0.45 |

The medians differ by 21 to 78 ms, and that of a decision by the same amount on both profiles. So the
number of round trips is right, and the rest is probably processing time, which the model lacks. The real
tails are longer. A p99 is here the second slowest of under 200 plays, and their causes were not traced. No
parameter was fitted to these runs: the model is somewhat optimistic, and does not replace `bench`.

The same scenario on `rural`, after the fixes and so with BBR towards viewers:

| | bench | model |
|---|---|---|
| Admitted | 187 | 188 |
| Stalls | 0 | 0 |
| Decision p50, p99, ms | 292, 680 | 273, 567 |
| Startup p50, p99, ms | 1,604, 1,988 | 1,565, 1,960 |
| Seek p50, ms | 1,632 | 1,462 |
| Slowest failover, s | 1.10 | 0.95 |

The model of BBR keeps the largest window that it has used. It has no pacing, and no phase that probes the
round trip.

## Not modeled

- **Backoff across a partition.** A blocked segment is repeated every 200 ms, so a connection recovers
  sooner after a long partition than a real one.
- **Lost acknowledgements.** They delay no data, unless the window is full.
- **Loss in a full queue.** A link's queue has no bound, because a real backlog waits in sockets too. Only
  the wait of control messages and acknowledgements is bounded, by the shaper's 50 ms.
