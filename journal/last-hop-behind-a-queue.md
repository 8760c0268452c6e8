# The last hop behind its relay's own queue

**Problem.** With no fault, 5 of 5,393 viewers stalled on `regional` and 2 of 5,352 on `rural`. Most had started in a scene of over
6 Mb/s and received about 4. [Four changes to reads and padding](startup-stalls.md#starts-at-a-high-rate) had not cured that.

**Method.** A temporary patch logged each read's request, arrival at the origin, reply and completion; each step's offsets; `TCP_INFO`
and BBR's state on both hops; and each client's buffered video. The scenario is `rural.toml` with each profile, real traces at 2 to
3.2 Mb/s, 300 initial viewers, 400 seeks an hour, `default_bbr`, TLS and `byte_scale` 1. Each row is one run on 12 idle cores.
`scenarios/high_rate_starts.toml` is the same with generated titles; it had one stall before these changes.

## The cause

All six stalls of the first run were on the last hop. The relay held the bytes, and its socket had 150 to 300 kB unsent.

- Capacity probes kept a queue of up to 45 ms in the relay's egress for much of the time.
- Linux lets a socket have about two packets in that queue. We had set `tcp_min_tso_segs` to enlarge them, but BBR, which came later,
  overrides that with 2 segments or 1 ms of its pacing rate. One socket had a window of 120 segments and 6 in flight.
- BBR measured that rate, and left its startup phase with an estimate as low as 2 Mb/s.
- The relay restarted BBR only on a path without a queue, so the estimate stayed for seconds.

The simulation models neither the host's queue limit nor BBR's estimate, so it showed nothing.

| `regional`, 70 s | Playbacks | Stalled | Under 400 ms buffered | Under 800 ms | Urgent reads, p99 | Played |
|---|---|---|---|---|---|---|
| Before | 1,728 | 6 | 21 | 156 | 190 ms | 376 Mb/s |
| Restarts despite a queue (`e1ab167`) | 1,737 | 0 | 1 | 140 | 184 ms | 391 Mb/s |
| That and `tcp_tso_rtt_log` 16 (rejected) | 1,271 | 0 | 2 | 58 | 264 ms | 263 Mb/s |
| That and a `TCP_TX_DELAY` of 20 ms (rejected) | 1,740 | 0 | 0 | 119 | 243 ms | 379 Mb/s |
| That and the next section (`cf292be`) | 1,784 | 0 | 1 | 87 | 172 ms | 390 Mb/s |

Both rejected settings lift the limit of two packets. They deepened the queue, which also delays the acknowledgements of reads.
The sysctl applies to padding too. We did not repeat [the slow-link experiment](lossy-access-paths.md#the-congestion-control); its 3% rule remains.

## Smaller defects in the same traces

| Defect | Change | Its own effect |
|---|---|---|
| An origin restarted BBR during a loss recovery, which forgets the window to restore | `0eea5f4` | Falls from over 200 segments to under 100: 73 in a run, then 1. An urgent read's wait at the origin, p99: 41 ms, then 8 |
| Streams that had a lead took the whole lead rate, in large writes | `cf292be` | In a unit test, 38 of 57 streams lacked a lead of 0.1 s after 1 s. Yielding at twice the video left 5, bounded grants 3, and 1.5 times none |
| The second read of a prefetch waited for a step | `01804ff` | Up to 240 ms, in a unit test |
| A stream far above its mean rate read nothing ahead | `6cac3cc` | Not measured alone |

## The first round trips

A restart helps only after 250 ms, and a start's burst is over by then. Reno obeys `tcp_min_tso_segs`, and unlike CUBIC it does not end its slow start
at a queue. These runs of 30 to 35 s have reserved bursts. Times are medians from the relay's write.

| | `regional`: byte 150,000 | Playback | `rural`: byte 150,000 | Playback |
|---|---|---|---|---|
| BBR at once | 156 ms | 432 ms | 255 ms | 718 ms |
| Reno for 250 ms | 75 ms | 283 ms | Not run | |
| A client receive buffer of 512 KiB | Not run | | 257 ms | 740 ms |
| Both | 72 ms | 283 ms | 174 ms | 727 ms |

The traces had shown receive windows of 85 kB, but a larger one gained nothing. On `rural`, 250 ms are only three round trips, so `0991604` keeps Reno until
the first retransmission or 1,024 segments.

## Result

On `ae9e8e4` with the trace patch. Each row is four concurrent runs on 8 cores each, two with CUBIC and two with BBR as the hosts' default.

| Scenario | Profile | Viewers | Playbacks | Violations | Least buffered video |
|---|---|---|---|---|---|
| `rural.toml`, real traces, 150 s | `regional` | 5,315 | 6,650 | 0 | 197 ms |
| | `rural` | 5,571 | 6,971 | 0 | 413 ms |
| High rates and 400 seeks an hour, 70 s | `regional` | 1,837 | 6,791 | 0 | 344 ms |
| | `rural` | 1,873 | 6,740 | 0 | 235 ms |

The 235 ms were repeated losses of a stream whose guard time was only 0.5 s. The 197 ms were still the limit of two packets: BBR with a window of
32 segments, behind a queue of over a second. We tried to return such a connection to Reno until its next loss. Steps with over 100 kB unsent went from 253 to 215
on `regional`, and from 708 to 753 on `rural`, in one run each, so we did not adopt that. Shorter probe queues would remove the cause.
