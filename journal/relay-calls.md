# Viewers call relays

**Problem.** On separate machines, one shard of release 0.3.0 (`54a7374`) stopped answering at about 1,400 plays a second, and carried 34,972
of the brief's 200,000 viewers. The planner was nearly idle. Every play, seek and failover opened a TLS connection to one of two controllers, and
a slow reply made each client open about twelve more. [The full size](full-size.md) has the runs before and after.

## Transport

| Option | Verdict |
|---|---|
| Relays decode and authorize calls, and send typed calls to the leader | Relays would need the viewer-token key, the stream key and the catalog, and the API would have two implementations |
| Relays forward with HTTP, as a standby does | One connection, and so one handshake, for each concurrent call. That is the problem again |
| HTTP requests as messages on the control connection | A catalog reply or a burst of plays would delay the commands whose acknowledgements decide whether a node is up |
| **The same on a second connection to the control port** (chosen) | The leader runs its own handlers on them, on threads of their own. Calls that arrive during a write share the next one, so batching needs no timer |

A controller derived a call's age from its socket, which includes a pause of its process. A multiplexed connection has no such time for each
message, so a resumed leader would have passed stale calls to its successor as new ones. Each message therefore has the relay's monotonic time.

## Media in the reply

After the decision, a request for the media on the same connection costs one more access round trip: 20 ms of a limit of 104 ms.
A pipelined second request would save it too, but browsers cannot send one and proxies reorder them. So the reply *is* the media response, and the JSON is in a field.

The leader still waits for the relay's and the origin's acknowledgement before it appends. Overlapping the two would save at most the append's 4 ms,
and skipping the acknowledgement 10 ms, but that is what makes the capacity current for P1. The median is 99 ms without either, so neither was built.

## Overload

| Option | Verdict |
|---|---|
| A fixed window of plays at each relay | No size fits. One relay needs about 100 for 2,000 plays a second, and 300 such windows are 2 s of the leader's work |
| A deadline of 250 ms in the leader's queue | A pause of the core thread would refuse a lone play. The queue's length already tells an overload from a pause |
| **A window that halves when the leader sheds, with the leader's bounded queue** (chosen) | The excess waits or is refused at the relays. See the burst in [the full size](full-size.md) |

These were chosen by arithmetic; only the last was built.

**A region without relays.** The first guess was to hold each refusal for a second, to pace clients of 0.3.0. That would have made them hedge, and filled
the controllers' connections. The real cost was in the core: such a call was retried every 15 ms for 2.5 s, with schedules computed each time, and outlasted its client's timeout, so each
attempt also needed a new handshake. Now the planner refuses it in constant time, and at most 64 of them wait. With all relays paused, a model tester saw the controllers of 0.3.0 take over
from each other 20 times in 30 s, and twice afterwards.

## Handshakes of admitted viewers

Once relays took plays, a flood of browsers' handshakes closed 64 to 81% of the failovers' connections, because only the library marked its plays.

| Option | Verdict |
|---|---|
| A second port for plays | It works for every client, but changes each firewall, and gives a relay two URLs that clients compare |
| Session tickets, as at controllers | A backup relay would need a key that all relays share, and a browser offers a ticket only to the host that issued it |
| **The leader names each viewer's address to its relay and backup relay** (chosen) | It needs nothing of the client. It costs two small messages for each admission, and fails behind a NAT with over 8 viewers on one relay |
| **An ALPN protocol that claims urgency** (chosen too) | It covers that NAT for set-top clients. It ranks below the addresses, so a false claim displaces only plays |

## A leader that hears no relay

A relay sent new calls to the standby after 600 ms without a command, but left those in flight at the leader until the client hedged. A queue's refusal was then up to 0.26 s late (P6).
The first fix had the leader state in each command that it does not hear the relay. That changed nothing, because the leader sends such a relay no periodic command.
Now the relay moves its calls at the end of that silence, and the statement only keeps an occasional release from restarting it.
In [the scenario of the late refusals](client-relay-calls.md#queue-polls-while-the-leader-hears-no-relay), 2 of 60 seeds failed before and 0 of 150 after. Seed 921895 passes too.

## The controllers' own port

Clients of 0.3.0 still call it. `backlog.py DIR 1000 16000` with that release's `load`, `measure_capacity = false`, and each controller pinned to two cores of
a 32-core machine; one run each:

| Server | Admitted in 22-24, 24-26, 26-28, 28-30 s | No reply | Normal again |
|---|---|---|---|
| As in 0.3.0 (`889da22`) | 395, 0, 0, 3,426 | 20,522 | 32 to 34 s |
| A thread that only accepts, and no limit on handshakes while the accept queue is long | 2,735, 658, 0, 2,814 | 15,185 | 30 to 32 s |
| **Connections wait on that thread without a TLS session** (chosen; 117 s of steal, against 0 and 2 s) | 2,898, 361, 110, 3,734 | 15,564 | 30 to 32 s |

The guess was a receive livelock: each serving thread created a session and read the ClientHello for every connection, but answered only one in each turn of its loop.
The third design removes that, and a relay on one core keeps its handshake rate at 14 times that rate. But it gains little over the second here, so
it was not the whole cause. The rest was not traced; that `load` queues its own handshakes first in, first out, on one thread at the lowest priority.

On separate machines these clients overload something else; see [the full size](full-size.md#clients-of-030).

## The leader under overload

The scenario of [the `bench-control --relay-calls` figure](performance-before-0.4.0.md#overload). The emulated relays make no handshakes with viewers, so it measures the leader alone.
`tenfold_overload.toml` has real relays and was not measured: one machine cannot generate ten times its own rate of TLS plays.

```toml
duration_s = 48
byte_scale = 0.0625
measurement_window_s = [0, 48]

[catalog]
title_count = 3000
duration_s = [1500, 7200]
mean_rate = ["1.2 Mb/s", "2.4 Mb/s"]

[topology]
origin_count = 40
relay_count = 300
region_count = 10
origin_link = "100 Gb/s"
relay_ingress = "10 Gb/s"
relay_egress = "10 Gb/s"
relay_buffer = "16 GiB"

[load]
plays_per_second = 1000
arrival_shape = [2, 5, 8, 10, 13, 16, 20, 40, 100, 130, 130, 2, 2]
early_stop_fraction = 1
mean_watch_s = 10
region_zipf_exponent = 0.1
```
