# Stalls in a stream's first seconds

**Problem.** An audit found three kinds of stall, all in young streams: at frames 10 to 13 on a full link
(three streams in 172 runs), just after a 40% drop of the relay's egress, and after seeks when the egress
estimate was 3% too high.

Stalls were too rare to count. So a temporary patch logged each playback's *margin*: the least time by which
a frame of its first 3 s arrived early. It also logged the relay's offsets and `TCP_INFO`. All runs are
`bench` on a shared 32-core machine, 3 to 8 at once, at load averages of 15 to 70.

| Workload | `byte_scale` | Links | Playbacks a run |
|---|---|---|---|
| Egress | 1 | 12 relays drop from 150 to 90 Mb/s; each viewer seeks 200 times an hour | 1,300 |
| Single relays | 1/4 | 30 regions of one relay drop from 100 to 60 Mb/s; buffers of 512 KiB to 16 MiB; 300 seeks an hour | 2,100 |
| Ingress | 1/16 | 10 full ingress links, with their queues cut from 128 to 24 KiB to force losses | 2,000 |
| Mass seek | 1/16 | All viewers of 10 full relays seek at once | 3,200 |

## A new connection got four segments for each round trip

We had guessed at a retransmission timeout, and earlier at TCP's equal share. The worst streams of the egress
workload had lost nothing. They had a congestion window of 32 segments, 50 to 150 kB unsent, and 4 segments
in flight.

Linux lets a connection queue two packets for a device. It sizes a packet by the connection's lowest round
trip: up to 64 KiB at under 0.5 ms, and `tcp_min_tso_segs` (2) segments at a few milliseconds. So a connection
that opened behind a 50 ms queue got about 115 kB/s, while older ones queued twenty times as much. Such a queue
stood during a drop, and for about a second after the probe that measures a dropped link again every 20 s.
One audited stall came 40 s after a drop, which fits; that run has no TCP trace.

No socket option sets the packet size. The package and the testbed set the sysctl, and a relay warns without it.

| Egress workload, each run | Least margin (s) | Starts that were repeated for lack of video |
|---|---|---|
| Unchanged | 0.05, 0.11, 0.11 | 8, 5, 6 |
| `tcp_min_tso_segs` 16 | 0.29 | 0 |
| `tcp_min_tso_segs` 44 | 0.27 | 0 |
| The lead of the next section alone, with no total limit | 0.12 | 2 |
| 16 and the lead (chosen) | 0.40, 0.49 | 0, 0 |
| Estimate raised by 3%, unchanged | 0.05 with one stall, 0.06 | 8, 19 |
| Estimate raised by 3%, chosen | 0.23, 0.45, 0.49 | 0, 0, 0 |

## An origin connection was blocked for 0.65 s

In the other audited run, every young stream between one origin and one relay got nothing for about 0.65 s,
while that relay's other origin delivered. Two retransmission timeouts take 0.6 s. We infer that cause: the
run has no TCP trace, and the full queue size did not reproduce it. A stream held 0.5 s of video when it began
to play, so it could not survive that.

A stream with guard time `g` that gets the fraction `f` of its rate lasts `g / (1 - f)`, less one write
interval of 0.12 to 0.24 s. Surviving `f = 0` for 0.65 s needs 0.9 s, and `f = 0.6` for the 2 s of P3 needs
1.04 s. Reserving that would double the rate of the first 0.8 s, or exceed the 1 s startup target.

Instead the relay leads the schedule, as it already did after a failover: by half of the distance to where
the schedule is after 2.5 s. The guard time is then about 1.3 s when playback begins, and the lead falls
about as fast as the schedule's own guard time grows. Reservations do not change. The lead's bytes have their
own deadlines, so they delay only streams that have more buffered.

| Ingress workload, each run | Stalls | Least margin (s) | Stalls with a 12 KiB queue |
|---|---|---|---|
| Unchanged | 16 | 0.01 | 37 |
| A minimum retransmission timeout of 50 ms | 0 | 0.00 | 11 |
| The lead with no limits | 0 | 0.22 | 0 |
| Both | 0 | 0.41 | 6 |
| The lead with the limits below (chosen) | 0, 0 | 0.03, 0.04 | Not run |

We dropped the shorter timeout. It needs Linux 6.15, its gain beside the lead is unclear, and it caused 4 to
10 timeouts in each egress run with the usual queue, which had none before.

### The lead broke mass seeks

- A first write of 64 KiB for each of many slow streams delayed the last stream's first bytes. A unit test
  showed it. A leading stream now writes at most 250 ms of its schedule in a step.
- Together the leads kept the link saturated, so the socket queues filled and deadline order was lost. Their
  total growth now has a rate limit. In a mass seek, most streams therefore get little lead.

| Limit, of the slower link | Mass seek: least margin (s) | Egress workload: median margin (s) |
|---|---|---|
| 0 | 0.37, 0.10 | 0.56 |
| 5% | 0.37, 0.31 | 0.70 |
| 10% (chosen) | 0.38, 0.30 | 0.75 |
| None | 0.08, and 0.00 with 2 stalls | 0.77 |

## Stalls 1 to 3 s after a drop

With these changes the single-relay workload got worse: 6 stalls in six runs, against 1 in eight before.
The traces showed two more defects.

- A late byte's deadline used the guard time of the present, so for a young stream it receded by 0.4 s a second.
  With the guard time of its due time, four runs had 3 stalls.
- The host's full queue rejected a packet of a connection with nothing in flight, and Linux retries that after
  200 and 500 ms. A leading stream can go that long without a write that would retry sooner. The relay now
  retries at each step, and four runs had 1 stall.

The stalls ended once the pacer drained the queue that a drop or a probe leaves ([probes](capacity-probes.md)).
No run below had one.

| Single relays, with that pacer | Runs | Least margin of each run (s) |
|---|---|---|
| Chosen | 15 | 0.18 to 0.41 |
| No lead | 5 | 0.08 to 0.23 |
| No retry | 10 | 0.14 to 0.40; the retry's gain is now within the noise |
| No lead growth while a pacer is backlogged (reverted) | 10 | 0.00 to 0.37 |
| Transfers of 20 instead of 40 ms (not adopted) | 5 | 0.10 to 0.39 |

With the estimate raised by 3 or 4%, six runs of both egress workloads had no stall. The pacer's backoff to
90% stays: without it, one of five runs had a stall and a late detection. With the former pacer, a raise of 5% caused 2.
