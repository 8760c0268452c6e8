# Failover time after a relay kill

The target is 0.5 s from the kill to each viewer's next frame. One run took 0.65 s, although the new
plan was in the log after 23 ms. The two slowest viewers both needed a keyframe next. A relay sends it
at the reserved rate, and with a full guard time it writes only every 480 ms, so the frame's last bytes
can wait for a whole step.

For 600 ms after a reconnection, a relay now writes every 60 ms. `max_failover_s` of
`benchmarks/fault_matrix relay_kill`, with 8 relays, 2 shards and `byte_scale` 1/64, both versions
running side by side on a shared machine at a load average near 68:

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Steps set by the guard time | 0.62 | 0.87 | 0.47 |
| Short steps after a reconnection | 0.45 | 0.58 | 0.44 |

What remains is the keyframe's own transfer time, so the target can still be missed. No viewer stalled
in these runs. Sending the first frame in a burst would exceed the reservation, and was not tried.

## The keyframe was not the main cause

Traces of simulated kills on saturated clusters with real frame sizes showed the slowest viewers getting
their *first byte* after 0.5 to 0.6 s. Reads are served by deadline, and a stream with 4 s of guard time
waited behind every other read. For those 600 ms a stream now has the deadlines of one that starts.

A burst was tried first: four times the schedule's speed for 0.3 s, then half speed, within the client's
free buffer. `max_failover_s` in eight simulated scenarios with 2 to 30 relays:

| Version | Values | Over 0.5 s |
|---|---|---|
| Short steps only | 0.43, 0.53, 0.27, 0.21, 0.54, 0.44, 0.36, 0.66 | 3 |
| With the burst | 0.50, 0.89, 0.52, 0.54, 0.75, 0.45, 0.38, 0.69 | 6 |
| With early deadlines (kept) | 0.19, 0.17, 0.17, 0.21, 0.32, 0.20, 0.34, 0.20 | 0 |
| With both | 0.20, 0.21, 0.15, 0.13, 0.21, 0.22, 0.36, 0.18 | 0 |

The burst lengthens the queue in which the slowest streams wait. In two sweeps of the same single-fault
seeds, stopped after 80 s, one missed a target with early deadlines and four with both. It was removed.

## A lead on the schedule, after all

With 650 streams on the killed relay, real runs took 0.92, 0.68 and 0.46 s. The earlier scenarios had too few
failovers to draw the rare cases. Traces of 3,200 simulated failovers on real frame sizes (6 relays of 1.5 Gb/s,
`byte_scale` 1/16) had a median of 0.06 s, and two causes of the tail:

- A frame of half a second of the mean rate.
- A client that was ahead of its new stored schedule, which had a smaller buffer. The join waits 0.2 s and
  then sends at a fraction of the mean rate. In one trace, a frame took 2.9 s.

| Option | Verdict |
|---|---|
| A burst in the reserved schedule | The ledger charges a slot its highest rate, so 0.25 s at three times the rate reserves that rate for two slots. A full region has no such capacity. Not built |
| Burst exactly one frame | A relay does not know where frames end. Not built |
| The relay leads the schedule (chosen) | See below |

The plan states an offset, 1.5 s of the mean rate ahead and within the client's buffer. The relay's target is halfway
between the schedule and that offset, so it never idles while the schedule catches up. The stream is then merely
behind its target, and the existing catch-up limit and pacers apply.

| `max_failover_s` | Six seeds |
|---|---|
| Without the lead | 0.59, 0.36, 0.45, 0.33, 0.50, 0.41 |
| With it | 0.19, 0.10, 0.08, 0.10, 0.16, 0.15 |

The first burst had probably failed because of another defect. A stream entered the relay's read queue at the commit,
with a deadline 4 s away, and kept that entry when its viewer connected. In seven of ten traced seeds that missed a
target, the first byte came 0.5 to 0.9 s after the request.

## Asking before the silence timeout

A silent failure took the client's 1.5 s timeout plus the time of a kill, so it had no margin below 2 s. Writes are
960 ms apart, and gaps of 1.1 to 1.2 s occur on healthy, full links, so a shorter timeout would cause false failovers.
Shorter write intervals cost relay CPU time in proportion. Neither was tried.

The controller knows after 0.6 s that a relay does not answer, but that relay may be cut off only from it. Both signs
together are reliable. So 0.4 s before its timeout a client sends a heartbeat, and fails over if the reply says
`"connected": false`.

The first version trusted any unreachable relay. In seed 1421 the leader itself was cut off: two clients closed healthy
connections, could get no plan, and stalled. The reply now also requires that the backup relay still answers 0.2 s later.

Single real runs of `benchmarks/fault_matrix` with both changes, at `byte_scale` 1/16 and a load average near 38:

| Case | `max_failover_s` |
|---|---|
| `relay_kill` | 0.21 |
| `relay_pause` | 1.30 |
| `relay_without_origins` | 1.13 |
| `relay_without_inbound` | 1.07 |
| `relay_without_controllers` | No failover |
| `relay_isolate`, `relay_without_outbound`, `relay_without_viewers` | 1.25, 1.23, 1.59 |
| `origin_kill`, `origin_pause` | 0.03, 0.82 |

The scenario with 650 streams on the killed relay took 0.47, 0.22 and 0.21 s, also on a shared machine. In the first
run all but one viewer took at most 0.25 s; that one was not traced.

## Reserving the lead

The lead is not in the ledger. A temporary patch granted it only while the new relay's two links had room for
it, counted optimistically as the stream's mean rate in the present slot. `max_failover_s` of simulated kills of one of 6 full
relays, with about 520 streams, real frame sizes and `byte_scale` 1/16:

| Lead | Six seeds |
|---|---|
| Always (kept) | 0.08, 0.09, 0.14, 0.12, 0.13, 0.14 |
| Where it fits: 60% of the failovers | 0.30, 0.22, 0.47, 0.58, 0.38, 0.54 |
| Never | 0.29, 0.32, 0.45, 0.57, 0.39, 0.53 |

The target is a maximum, so a lead for some streams gains almost nothing. Room for all would have to be
added to every backup reservation. The lead therefore stays unreserved: the relay's pacers keep it within
the link, and writes with earlier deadlines go first.

## A kill during a drop

In 48 simulated runs of six `drop_matrix` cases with a relay kill, two failovers took 0.74 and 0.96 s. The slower was traced. Its
plan also had a downgrade, and the lead was sized for the lowest rendition although the next frame was of the
top one. With the lead sized for the rendition being sent, and other changes to pacing, the slowest of the 48 took 0.35 s.

## The soaks' failovers of 2.23 and 2.66 s

On the virtual clock, the two soaks' scenarios and faults gave 1.54 and 1.69 s, so the cause was in something that
is not modeled. Real runs with their histories kept, on a shared machine, showed two delays:

| Observation | Cause | Change |
|---|---|---|
| In two faults, a few viewers got their first frame 1.1 s after disconnecting, and the others after 0.1 s. Where the log was read, their plans were in it at once | By its length, a lost handshake, which TCP repeats after 1 s. Added to a disconnection at 1.1 or 1.5 s, that gives both soak figures | The client opens a second connection after 250 ms |
| A relay that received nothing reset some viewers only after 1.6 s | It dated an acknowledgement by when it polled, up to a write interval late. It then reset each viewer 0.6 s after its own write | An acknowledgement has the time of its write. Many silent viewers cause a reset of all |

With `benchmarks/soak relay_without_inbound --minutes 8 --seed 8301`, which has 23 faults, the slowest failover took
1.90 s before these changes and 1.25 s after them. Eight faults had one over 1.5 s before, and none after. Each is one run.

Seeds 84014082 and 52020717 took 2.04 and 2.08 s, because a relay reset nobody unless two viewers were silent.
It now resets a sole viewer too.

## The tail in 50,000 seeds

Of `simulate --seed 77000000 --seed-count 50000`, 19 seeds missed a failover target. We expected lost packets, but 11 of the 17
kills were on `regional` or `ideal`. Several seeds had two causes; each is counted under the longer delay.

| Seeds | Cause | Change |
|---|---|---|
| 10 | The first frame waited 0.25 to 0.66 s at the new relay, behind the leads and read-ahead of viewers that had connected earlier | The plan states where that frame ends. The relay reads just those bytes first, from the commit |
| 4 | A lost packet, or handshakes through the relay's full queues, after a slow locate call | The client connects to the backup relay during the call |
| 3 | The change waited 0.2 to 0.6 s for capacity. In the similar seeds that we traced, path probes still padded for the dead relay, filled the others' links and reported a drop | Probes are sized for the relays that are up |
| 2 | A relay that was cut off from its viewers looked congested, so they were sent back to it | A relay reports that it has reset a viewer, and such a viewer moves at once |

Only about 1 seed in 40 kills a relay. A temporary patch therefore made each seed kill one, on `ideal`, `regional` or `rural`, and end 5 s
later. The table has percentiles of each seed's `max_failover_s`, in that order of the profiles. Other parts changed between rows, except
from the third to the fifth.

| Version | Missed targets | p50, s | p99, s |
|---|---|---|---|
| Before | 47 of 1,435 | 0.20, 0.37, 0.64 | 0.57, 0.80, 1.13 |
| An upper bound of the first frame is served first | 14 of 960 | 0.24, 0.33, 0.56 | 0.53, 0.68, 0.97 |
| An estimate instead, and the early connection | 3 of 672 | 0.19, 0.28, 0.45 | 0.46, 0.58, 0.88 |
| And probes for the relays that are up | 1 of 672 | 0.18, 0.27, 0.44 | 0.39, 0.53, 0.80 |
| And no probe for 0.7 s after a failure (not kept: it delays the detection of a drop) | 1 of 672 | 0.18, 0.26, 0.43 | 0.39, 0.53, 0.70 |
| The fourth, and the first read ends with the frame | 3 of 1,443 | 0.13, 0.21, 0.37 | 0.31, 0.48, 0.77 |
| The same from the viewer's own offset, after a shared link's `measured` became stricter (kept) | 6 of 1,436 | 0.13, 0.21, 0.38 | 0.37, 0.51, 0.81 |

The keyframe table has no frame sizes, but its deviations bound every frame of an entry. That bound is about a keyframe's size, and serving it
to every viewer filled the link again. The estimate is that size within a keyframe, and otherwise twice the entry's mean frame. The bound only
extends the lead and the early deadlines of a reconnection.

The same patch with silent faults had no miss, in 607 seeds with a failover before these changes and in 320 after them.

### Three real runs over 3 s

| Run | Cause |
|---|---|
| `relay_without_viewers` and `relay_without_origins` on `rural`: 3.23 and 3.07 s | The return to a relay that looked congested. In the second run about 94 viewers were sent back |
| `origin3_relay_kill` on `regional`: 3.50 s | The viewer had had a startup lead, and its delayed schedule started 2.9 s behind its offset. The new relay sent nothing but keepalives |

We first read the last as one frame of 600 KB, and took the first frame's start from the schedule. A simulated failover of 1.9 s then showed the real cause.

### What remains

| Misses of the last row | Cause |
|---|---|
| 4, of 0.52 to 1.75 s | The change waits for capacity, because a probe across the kill has lowered a shared link's `measured`. All have two shards. Our reading is that the shard that orders probes does not know of the other's relay failure |
| 2, of 1.04 and 1.12 s on `rural` | The media request arrives 0.8 s late, which is the length of two retransmission timeouts in a row |

On other seeds, 3 of 1,434 kills missed a target, and 1 of `simulate --seed 92000000 --seed-count 10000`. All four changes were planned twice, about 0.4 s
apart, as after a wait for capacity. Two had one shard, so that reading is incomplete. One real run each on `rural` at
`byte_scale` 1/16 had no violation: `relay_kill` took 0.72 s, `relay_without_origins` 1.58 s and `relay_without_viewers` 1.77 s.

A second media request could hedge a late one. It was not built: a relay closes a stream's earlier connection, so a delayed first request would end
the second's. The backup in a redirect can also be out of date, and the client then connects after the call as before.
