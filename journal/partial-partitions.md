# Partial partitions and duplicate calls

Three defects that faults on a saturated cluster exposed. The runs had 5 relays, 4 origins, about 480
viewers and `byte_scale` 1/16, on a shared machine. Each figure is one run, and other parts changed
between runs.

## A relay without origins

The relay served its buffer and then went silent, and each client waited 1.2 s more with a buffer that
was already draining. The relay now closes a viewer's connection once both origins of the stream are
down.

| | `max_failover_s` | Stalls that break P4 |
|---|---|---|
| Before | 2.86 | 2 |
| Closing at once | 1.47 | 0 |

The cost: if both origins have really failed, the viewer loses what the relay had buffered.

A soak later had one failover of 3.26 s in 33 such faults. That run was not traced, and 500 simulated single faults
had none. With the fault every 20 s for 7 minutes, as in the soak, 5 of 6 seeds failed, for two causes:

| Cause | Change | Seeds that then failed |
|---|---|---|
| A stream still lacked a backup after the previous fault. If its rendition fitted no other relay, it returned to the failed one again and again | It first tries lower renditions elsewhere | 1 of 12 |
| The quarantine drained a stream whose client had a full buffer, and the new schedule sent almost nothing for 3 s | [A lead on the schedule](failover-time.md#a-lead-on-the-schedule-after-all) | 1 of 12 |

In that last seed a cached stream played without interruption until the quarantine drained it, 5.1 s after the fault.
The checker counts any departure from a failed relay as a failover, from the start of the fault. It was left that strict.
The same trace showed unprotected cached streams changing their unused origins every 0.7 s; they now keep them.

## A relay without viewers

The relay still answered the controller. Once its viewers had left it was the emptiest relay, so it
drew new streams and reconnections, each of which waited 1.2 s for silence. One stream failed over,
reconnected to the same relay and stalled for 1.9 s. `RelayQuarantine` now drains a relay for 4 to 32 s
when a quarter of its clients report it within 2 s.

- Marking the relay unreachable was rejected without a trial. A congested relay can also draw reports,
  and the streams of an unreachable relay cannot be renegotiated.
- The first version never triggered. It counted clients by quota key, and all simulated viewers share
  an address. It now counts streams when the quota is off.
- The gain is the missing stall, and not startup time. `startup_p99_ms` was 2,024 without the
  quarantine and 1,806 with it, because streams still go to the relay until the reports arrive, and
  again at each trial.

Such a relay can also measure a lower capacity, and a controller sends viewers back to a congested relay
once. That probably explains one run with 2.27 s, in which reconnections took 0.55 to 0.73 s. A congested
relay sees the client close its connection, so the controller now waits 50 ms for that report, and otherwise
takes the relay as failed. The gain is not measured: two runs just before this change took 1.67 and 1.70 s.

## A relay that receives nothing

It still sends, so each client's silence timeout started up to a second late, and a failover took 2.62 s.
The relay now resets its viewers as soon as it finds that no origin answers or no viewer acknowledges.

In the first version, 2 of 116 viewers of one run missed the reset and timed out. A reset that overtakes data
has the wrong sequence number, and the relay never gets the client's challenge acknowledgement. The relay now
waits 50 ms after a write. `max_failover_s` of `benchmarks/fault_matrix relay_without_inbound` at `byte_scale`
1/16, alternating, three runs at a time on 8 cores:

| Reset | Six runs |
|---|---|
| At once | 1.10, 1.18, 1.19, 1.26, 2.41, 2.47 |
| 50 ms after the last write | 1.15, 1.17, 1.17, 1.28, 1.30, 1.35 |

A reset that the network loses still costs the full timeout, which is within the 3 s promise.

## Wrong bytes after a duplicate call

After a power loss of the whole cluster, viewers received 241 corrupt frames. A client had hedged a
locate call and was reading from the first answer. The duplicate was planned later, from the position
that both stated, and that plan added a rendition switch. The client had already read past the switch,
so its next relay continued in mid-frame with the other rendition.

The controller had assumed that a client that asks for a relay is receiving nothing. Now a second
answer to one call never changes the stream's splices. A switch that a reconnection adds also stays
unresolved until the relay reports the viewer, which covers a duplicate that reaches a new leader.
Both tests of `repeated_locate_test.cc` failed before these changes.

## Not changed

A takeover restarts the 9 s timeout of silent viewers, so `max_reclaim_s` rose from 13.8 s to 20-22 s in
runs with a takeover. A shorter timeout would free a few reservations sooner, at the risk of ending the
streams of viewers that could not reach a controller.
