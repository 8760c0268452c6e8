# Stalls on a lossy access path

**Problem.** With a 60 ms round trip and 0.5% loss, 75 of 544 viewers of 0.1.1 stalled in 100 s without any
fault, on a path that carried a plain download at 125 Mb/s. First stalls came up to 74 s into a playback, so the
startup was not the only cause. With a TCP model, 50 of 200 simulation seeds stalled on `rural`.

## The congestion control

A small program sent a relay's pattern through two network namespaces and a user-space delay line: a write every
120 ms, at a rate redrawn every 1 to 6 s around 2 Mb/s (0.2 to 3 times that), on connections that last 16 s. It
measured the time from each write to the arrival of its last byte, for writes after the first 2 s. 60 connections,
35 to 40 s, 13,000 to 15,000 writes, one run each.

| Sender | p99 | p99.9 | Maximum |
|---|---|---|---|
| CUBIC | 2,430 ms | 3,849 ms | 4,162 ms |
| BBR | 767 | 1,422 | 1,535 |
| BBR, restarted every 250 ms if the socket is drained | 132 | 223 | 388 |
| The same, also if it has no queue and no loss recovery | 131 | 221 | 379 |
| The same, unless over 3% is retransmitted (chosen) | 118 | 213 | 368 |

CUBIC's limit is the Mathis bound, 3.3 Mb/s here, which a title's peaks exceed for seconds. We had expected BBR
alone to suffice, and had suspected tail losses and the restart after idle. But BBR's estimate decays to the mean
rate between bursts, and then follows a rising rate by 25% in eight round trips. With restarts, what remains is
one or two retransmissions. BBR ignores `tcp_slow_start_after_idle`, so that needs no setting.

Restarting only when the pacing rate was under four times the stream's, with no unsent bytes, left a maximum of
2.7 s: a connection that is behind always has unsent bytes. That run shared its cores with eleven others.

Restarts harm a slow link. On 5 Mb/s with a 50 ms queue, at 1.5 Mb/s and a write every 480 ms:

| Sender | Retransmitted | p99.9 |
|---|---|---|
| CUBIC | 1.2% | 2,775 ms |
| BBR | 2.2% | 1,397 |
| Every restart | 23 to 25% | 615 to 679 |
| No restart above 3% retransmitted (chosen) | 5.1% | 598 |

The experiment counted that fraction over the whole connection. The product uses a leaky counter, so that a link
that becomes slow after an hour is noticed at once.

We then gave origins the same conditions, to have one rule. That was a mistake: a capacity probe's padding builds a queue
on the path, so their restarts stopped, their reads were late, and the controller limited healthy paths. Side by side on
`rural` (4 relays of 70 Mb/s, 50 s, `byte_scale` 1, one run each), 39 streams were shed with the conditions and 1 without.
An origin's pacer already keeps it within its link, so only a loss recovery stops its restarts. The same mistake later
[stalled viewers](last-hop-behind-a-queue.md), and a queue now stops no restart.

## The guard margin

A byte can be late by a write interval, the lead of the client's clock, a lost fast retransmission, slow start and
one retransmission timeout: 367 ms plus five round trips. The excess over the least guard time of 500 ms is the
*guard margin*. It is 267 ms on `rural`, 17 ms on `regional` and 0 on a LAN.

| Where to measure | Verdict |
|---|---|
| The client | Clients of 0.1.1 and stock players would gain nothing |
| The relay, which states an earlier clock | A schedule tolerates a clock that is 100 ms late. More overflows the buffer |
| The controller, from `TCP_INFO` of the play request (chosen) | The margin is in the plan and so in the ledger. It includes the backbone, and a proxy hides the viewer's path |

Loss cannot be measured on the six packets of a request, so the rule assumes it. A stall is the evidence of more:
each one that no failure explains doubles the guard time of the next start.

BBR and the margin were simulated together: 100 of 100 `rural` seeds passed. The margin was not measured alone.

## Guard time from idle capacity

A relay led a new stream for 2.5 s, at twice its rate, and all leads together had 10% of the link. A stream held
1.3 s when it began to play, and needs over 2 s to survive a silent relay on `rural`. The lead now runs until the
schedule's own guard time is 2.5 s. Its writes grow with what the viewer has acknowledged, and leads get half of the
idle rate. In the core test a stream on idle links has sent 3.5 s of its schedule after 1 s.

A second schedule in the plan, up to the overflow limit, would fill the whole buffer. It was not built: beyond 4 s
it protects against no single fault, and a seek discards it.

## Small buffers

Two stalls in simulated runs with real traces had no loss at all.

- A relay estimated the guard time of a small buffer from its recent rate. Before a peak the buffer is full and that
  rate is low, so it waited 960 ms while the client held 1 s. The estimate now looks ahead.
- A new plan starts at the offset of the relay's report, up to a write behind. The first step under it had nothing to
  send, and the client timed out after two intervals. Such a step is now followed by a short one.

A real run had one more: a client with 1 MiB left a healthy relay, and stalled. We did not trace its packets. By reading,
a write at 480 ms intervals could wait a whole further interval for its origin, which leaves 240 ms of the silence timeout,
less than one retransmission. It now waits 240 ms at most.

## Failovers

A stall must end within 3 s of a failure. These took 3.0 to 3.6 s in simulation.

| Trace | Change |
|---|---|
| The buffer ran out during the reconnection, so the client located and connected twice | With too little video it stalls at once |
| The restart then waited 1.07 s | After an interruption, the margin raises the rate and not the delay |
| A hedged locate arrived after the stream had got a new backup, and its plan fenced the first answer | A repeated call gets the current plan |
| The controller noticed the silent relay just after the client's one heartbeat | A client with little video asks again |

Our first threshold for stalling at once was 12 round trips, and 3 of 240 runs with about 45 failovers each still failed.
20 round trips fixed the failovers, but stalled viewers that a drain moved with 1 s buffered: 12 stalls in 2,500 seeds,
of which we traced some to this. Half of the threshold after a reset avoided those, but a relay that has lost its
origins resets too, and 2 of 24 such runs failed. So the threshold is 20 throughout, and a drain waits for the video.

In one more run, a backup relay's write to a healthy viewer waited 1.2 s behind the failovers' writes, and that client
timed out. A waiting stream now gets one byte ahead of the queue.

Rebuffering on the open connection would save the second locate. It was not built: the client's clock would then be
behind the relay's, and a buffer of 1 MiB would overflow before it held enough for a reconnection.

The early stall has a price. After a relay's crash on `rural`, a client with under 1.2 s buffered stalls for about 0.3 s,
although it could often have played on. It cannot tell that reset from one of a relay that lost its origins 0.8 s earlier.
P4 permits the stall, but the drop matrix's target of none is missed for buffers of 512 KiB and 1 MiB.

## Real runs

`bench` on virtual machines of 8 cores, `byte_scale` 1, TLS, real traces, buffers of 1, 2, 4 and 16 MiB, 6 relays of 150 Mb/s,
200 s with 300 seeks an hour for each viewer, and no fault. Plays were queued throughout, but only 22 to 46% of the relays'
egress was played. Other code changed between the three builds.

| Build | Profile | Hosts' default | Playbacks | Stalls | Changes for a capacity drop |
|---|---|---|---|---|---|
| 1 | `regional` | CUBIC | 3,877 | 0 | 353 |
| 1 | `rural` | CUBIC | 3,865 | 0 | 180 |
| 1 | `rural` | BBR | 2,648 | 30 | 589 |
| 2 | `rural` | CUBIC | 4,141 | 1 | 11 |
| 2 | `rural` | BBR | 3,012 | 174 | 617 |
| 3 | `rural` | CUBIC | 4,234 | 0 | 0 |
| 3 | `rural` | BBR | 3,854 | 0 | 177 |

The 30 stalls came within 4 s, while the measured limit of the site's uplink fell from 831 to 171 Mb/s with no shaper on it.
The 174 came in two bursts. We did not find out whether the estimate or the delay line was at fault, and did not trace
the single stall.

## Rebuffering on the open connection

The early stall [above](#failovers) was a mistake. All four stalls that we traced in 40% egress drops with 1 MiB buffers on `rural` were
early stalls after a silence timeout, and two failing seeds were early stalls in a drain. No node had failed in any.

We compared the alternatives in simulation: `rural`, 3 relays of 150 Mb/s, 100 viewers with buffers of 0.5 to 4 MiB and 400 seeks
an hour, and one relay isolated after 11 s. A seed fails if any stall ends over 3 s later.

| Variant | Failing seeds |
|---|---|
| The early stall | 24 of 800 |
| None; the controller plans a restart if the buffer cannot last | 247 of 800 |
| And the client waits for its start lead on the new connection | 8 of 200 |
| That wait without the controller's restart | 7 of 800 |
| And the relay reads 240 ms before the viewer connects | 5 of 800 |
| And a restart delay of 655 ms, not 800 | 3 of 800 |
| And a bound on the startup of a delayed schedule | 6 of 700 |
| And no second locate for a stall during the first (chosen) | 0 of 1,000 |

The second locate found the stream in a startup, and got the plan of a start, with a delay of up to 13 s.

A client that has waited is behind the relay's clock. It reads only what fits, and TCP holds the rest. We rejected a later
reconnection to align the clocks: the clients concerned have the least video with which to survive one.

A client of 0.1.1 still locates and connects twice. We emulated its rules in the client core:

| Restart delay | 800 ms | 655 ms | 510 ms | 365 ms |
|---|---|---|---|---|
| Failing seeds of 80, no read before the connection | 38 | | 25 | 61 |
| With that read | 22 | 7 (chosen) | 6 | |
| With the controller's restart as well | 12 | 8 | 10 | |

With the shortest delays, slow start leaves that client under 250 ms of video, and it starts again. **It can still miss the 3 s.**
