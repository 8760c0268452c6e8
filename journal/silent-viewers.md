# Admitted viewers lost their streams on starved hosts

## Problem

Two load hosts that fell behind in a full-size run lost 1,892 streams, and two runs on a machine with much CPU steal lost 95 and 420.
Those histories were not kept, so the cause below is inferred from reproductions with the same symptom.

## Reproduction

`bench` for 50 s on 4 cores with about 30% steal: `regional`, TLS, `byte_scale` 1/16, 3 origins, 4 relays, 60 plays a second, and 30 pauses and 30 seeks
an hour for each viewer. From 15 s on, one role's processes alternate between `SIGSTOP` and `SIGCONT` for about 25 s. Each row is one run.

| Starved role | Stopped; running | Admitted | Lost in 0.3.0 | Lost now |
|---|---|---|---|---|
| Load generator | 11 s; 100 ms | 885 | 114 | 0 |
| Load generator | 300 ms; 5 ms | 893 | 238 | 0 |
| Relays | 11 s; 100 ms | 636 | 0 | 0 |
| Relays | 400 ms; 5 ms | 820 | 0 | |
| Controllers | 400 ms; 5 ms | 1,585 | 0 | |
| Controllers | 5 s; 300 ms | 1,519 | 0 | |
| Stores | 1 s; 50 ms | 1,697 | 0 | |

We had suspected shed heartbeats, takeovers and viewers that had not connected yet. Slow servers lost nothing, because a controller
[restarts the timeouts](slow-controller-and-vanishing.md) when it falls behind. All 352 lost streams had `unknown_stream` in the viewer's history,
and in the log an end with the cause `vanish`:

| The viewer's last event | Streams |
|---|---|
| A stall, after which the client closes its connection to locate | 202 |
| A pause | 88 |
| A seek | 59 |
| It had never connected | 3 |

## Cause

After 9 s without a connection or a call, the leader parked a stream only if the connection had failed. If the viewer had closed it, or had
never had one, the leader took that for a departure and ended the stream. But a set-top closes its connection before every pause, seek
and locate, and a slow host stalls, and so locates, precisely when its calls are late too. That is within P2's assumption of a call every 9 s, and
no confirmed record was lost.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Breaks the 15 s bound of a reclaim, and any length is too short for some host. Not built |
| Count an open, silent connection to a controller as contact | A kernel answers for a program that has hung for good. Not built |
| Silence releases the reservation, and only a `DELETE` or the retention ends the stream (chosen) | The reclaim time is unchanged |

- Each silence gets the whole retention of 2 minutes. A parked stream whose viewer has called since, as in a long pause, is parked again with the cause `vanish`.
  Counting from the last contact would have let each takeover extend the retention, and counting from the last overload would have kept streams for good.
- A repeated play can now find its stream parked. It is planned again like a seek, so that no play is confirmed without a reservation.
- Parking counts as a departure in the queue's forecast, as the end did.
- A stock player makes no stop call, so its closed connection still means that it has left.

**Cost.** An abandoned play leaves a stream without a reservation for 2 minutes, and one more log record. It does not count towards a viewer's quota.

## Tests

`SilentSetTopTest`, and `simulate --faults starvation`. With the former rule, 2 of the first 100 seeds lost a stream; now none of 300 does. The simulation
no longer excuses a lost stream under overlapping faults. Two of the 300 seeds showed a false P7 violation: a viewer read, after its stop of 15 s, bytes that its
former relay had sent in time. The check now allows for the stop time of simulated viewers. `bench` can still report that.

With the calls passing through relays, five further runs lost no stream: the load generator at 300 ms, the relays at both settings, the controllers at 400 ms, and the stores.
In the run with relays that stop for 400 ms, 799 stalls occurred among 1,553 viewers, against 13 among 820 in 0.3.0. That difference was not traced.

## Takeovers

With the relays stopped for 11 s, the controllers of 0.3.0 took the log from each other 20 times in 32 s. Each leader's log fell silent for about a second, half a second after its
takeover, when it first executes the waiting calls. We infer that one turn planned up to 1,024 retried locates. Since the retries of a region without relays are bounded,
two such runs had two takeovers and none. The bound of 1,024 retries in a turn remains a count, and not a time.

## What remains

A viewer that returns after 9 s on a full cluster waits as `suspended`, ahead of new plays. One that returns after 129 s needs a new play.
The next step is to let a relay prefer the TLS handshakes of failovers, as a controller does; see [the known exceptions](../docs/known-issues.md).
