# The audit on a real network

A model that wrote none of the product's code checked [the promises](../docs/promises.md) on `7cbc814`, `d8c3c16` and
`40048de`. Later commits are not covered.

## Method

Each run used `up` with TLS and `byte_scale` 1, two at a time on 8 cores. There were up to three origins of 150 Mb/s, up
to three relays of 100 Mb/s, and in some runs a shared link of 120 Mb/s, declared or not. Demand exceeded the capacity, and
buffers were 1 to 16 MiB. The client and the checks were a copy of `tests/integration/black_box_*.py` with TLS. After
four runs on each network it also got `sequence`, `failed_relay`, the relay's clock and parallel handshakes.

The client has a fixed 1.2 s silence timeout, and does not pause. P1 and P3 compare the reported reservations, five times a
second, with the shapers' rates. That does not check the time of detection, future seconds or backup capacity.

There were 24 runs on `rural` (3,045 playbacks, seeds 77301 to 77510) and 24 on `regional` (2,679, seeds 77401 to 77610).

| Case | Runs | Result |
|---|---|---|
| Kill with an empty disk, pause and isolation of a relay, an origin, the leader or the store's leader | 16 | One late failover. The other 286 took at most 2.73 s |
| Relay, origin and leader faults behind a shared link | 2 | No violation; 48 failovers of at most 1.92 s |
| Two 40% drops of a node's link | 6 | No violation; the last sample above the capacity was at 1.16 s |
| Two 40% drops of a shared link | 12 | The last such sample was at 1.01 s. Seven stalls |
| The stores paused for 12 s, with a 40% drop meanwhile; in half, clients retry their plays | 8 | No play was confirmed above the capacity. The link fitted within 0.8 s of the resumption. Four stalls |
| The standby killed, 24,000 reports logged, the leader restarted with an empty or old disk | 4 | None of about 25,000 events was lost in any run. Four stalls |

No run had a wrong frame, an overflow, a lost admission, a late queue reply or an unrecorded change.

`load` and `check` ran once on each network through a relay kill, a leader kill, an origin pause and a relay isolation. The current
`load` had no violation in 374 admissions, and that of 0.1.1 had two in 401. `play` of both versions did not stall.

## Failures

| Promise | Finding | Cause |
|---|---|---|
| P4 | `regional`, drop of a shared link: six streams in 4 of 7 runs stalled, within 4.1 s of the drop. The 5 runs on `rural` had none in a drop | **Open.** Four had a young playback, and were 0.1 to 1.07 s late. Two had 1 MiB buffers, were 13 s old, and were 0.16 and 0.48 s late. All links were cleared in time, so we suspect the backlog |
| P4 | `rural`, no fault on the path: four stalls in scenes of 8 Mb/s | The port forwarder of `up` had a fixed 64 KiB window; `ss` showed the relay limited by it 70% of the time. Fixed in `40048de`. A seek that was 0.04 s late probably had the same cause |
| P5 | `rural`: a failover took 3.27 s, with a stall | One connection took over 1 s, before the client had the parallel handshakes that the protocol requires |
| P4 | `rural`, clients of 0.1.1: two stalls ended 3.1 and 3.3 s after a relay's isolation | Each stalled while it reconnected, and then connected a second time |
| P4 | Four stalls of up to 6.5 s while the stores were paused and a link had dropped | Overlapping failures. In the three that we traced, the client timed out, and no locate succeeds without a quorum |

## A move to a relay that is then capped

A stream that moved to a relay just before that relay was capped stayed admitted. 0.1.1 does so in 4 of 4 attempts with a
client that does not reconnect. The `suspend_disconnected_stream` option had already fixed it: the stream was suspended in all 17
attempts with `curl`, `play` and the viewer page.

## What failed in the method

Four clusters at a time saturated the 8 cores. Those eight runs, which are not counted above, had over 20 stalls and a failover of
7.6 s. Their client sent no `sequence`, so a hedged locate also invalidated the first reply's URL.

We first blamed CPU time for the stalls on `rural`. The frames' arrival times showed a steady 7 Mb/s instead.
