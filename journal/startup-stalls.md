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

## The lead that a start needs

On `regional`, 2 of 9,557 viewers stalled within 1.2 s of their start, with no fault. Both had connected slowly. 12,384 further
playbacks did not reproduce that, so we again logged the least buffered video of each playback, and found four ways to lose it.

| Cause | Evidence | Change |
|---|---|---|
| A viewer that connects over 0.5 s after its plan gets a new one, with half of the remaining startup as guard time | A trace: 769 ms became 519 | All of the remaining startup counts |
| A retransmitted media request put the client's clock up to 0.3 s ahead | By reading | A response that is 0.15 s late sets the clock as of its arrival |
| The client started with 250 ms of video on any path, and with one frame of a real file | By reading; a unit test | It waits for `ComputeMaxArrivalGap` |
| The margin left out the queues of both hops, and each write of a young stream waited for its own read | Traces: reads of 50 to 400 ms | The margin includes them, and such a stream reads a step ahead |

`ComputeMaxArrivalGap` is a write interval, a full queue, a tail loss probe and a retransmission timeout: 395 ms and three round trips.
A third loss of one segment has a probability of 1 in 8 million on `rural`, and is not covered. That would add 0.5 s to each start.

`rural.toml` with each profile, real traces, 150 s, 300 seeks an hour, `byte_scale` 1, on virtual machines of 8 cores. The runs after
the change are half CUBIC and half BBR, and lack the read-ahead.

| | Playbacks | Stalls | Under 400 ms buffered | Under 500 ms | Startup p50 |
|---|---|---|---|---|---|
| `regional`, before | 12,384 | 0 | 16 | 97 | 0.96 s |
| `regional`, after | 16,546 | 0 | 1 | 40 | 1.03 s |
| `rural`, before | 3,941 | 0 | 1 | 5 | 1.34 s |
| `rural`, after | 15,563 | 0 | 1 | 8 | 1.36 s |

Two more runs after the change had 34 stalls. Their host was taking CPU time from the machine, and the delay line ran 111 and 207 ms late.

## Delay jumps

We stopped the delay lines for 130 ms every 3.2 s, in runs of 70 s.

| Least buffered video of each run | `regional` | `rural` |
|---|---|---|
| Before | 263 ms, 345 ms | 68 ms |
| After | 471 ms, and a run with 2 stalls | 165 ms |

In the run with stalls, the load generator was 480 ms late and several limits fell without a drop. We did not separate the jumps from the lack of CPU time.

## Starts at a high rate

On `81236a3`, the same scenario with 30 seeks an hour had 2 stalls in 5,633 playbacks on `regional` and 4 in 5,465 on `rural`. The three that we read had started in a scene
of 6 to 8 Mb/s, and had received about 4 Mb/s. A read on a quiet path was limited to 0.5 s of the title's mean rate, and a stream has one pending read.
`c1e8c6a` uses the scheduled rate too. A unit test with replies after 220 ms fails without that.

That was not the only cause: 3 of 11,258 then stalled on `regional`, and none of 11,057 on `rural`. Two of those had again started at 7 to 9 Mb/s; the third was 30 s past a resume.
A more sensitive scenario has `mean_rate = ["2 Mb/s", "3.2 Mb/s"]`, 400 seeks an hour, 300 initial viewers, `default_bbr` and 80 s. Each run has about 2,000 starts and seeks.

| Build, `regional`, seeds 9200 to 9203 | Stalls in each run | Decision p99, ms |
|---|---|---|
| `53cc327`, before reads were limited | 4, 6, 6, 4 | 717-765 |
| `c1e8c6a` | 0, 0, 1, 6 | 729-805 |
| The same, with padding never above 78% of the relays' ingress | 2, 1, 2, 5 | 758-795 |
| The same, with no limit on reads | 4, 3, 0, 2 | 736-776 |

So neither the read limit nor the padding explains the rest, and both the stalls and the slow decisions are older than those changes. Three simulated runs of
this scenario had no stall. We therefore suspect what the simulation lacks, such as BBR's pacing on a young connection.

`c1e8c6a` also enlarged the read-ahead, and then failed two simulated tests. In one, a bottleneck that matches no link was relieved after 6.2 s. In the other,
the link was not full enough for its drop to overcommit it. `55e5a2e` enlarges a read only for bytes that are due.

| Build | Relief of that bottleneck in 32 simulated runs: mean; over 5 s | Stalls without a fault, `regional` | `rural` |
|---|---|---|---|
| Before both | 3.7 s; 1 | 2 in 5,633 | 4 in 5,465 |
| `c1e8c6a` | 4.0 s; 4 | 3 in 11,258 | 0 in 11,057 |
| `55e5a2e` | 3.7 s; 1 | 5 in 5,393 | 2 in 5,352 |

The last row had other seeds and busier hosts, but it shows no gain over the first. We concluded that the larger read-ahead had helped,
and `6cac3cc` restored it. But [the traces](last-hop-behind-a-queue.md) then showed that the reads were not the cause.

## For a shorter start

The lead is an amount of video, not a delay. A shorter start must deliver `ComputeRequiredGuardTime` of video sooner, at a higher rate.
A client that lacks it waits on its connection, so an optimistic delay costs no stall. A client of 0.1.1 locates again instead: see
[the restart delays](lossy-access-paths.md#rebuffering-on-the-open-connection) that it tolerates.
