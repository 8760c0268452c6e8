# The round trips before a media request

## Problem

A playback's startup delay begins when its media request is sent. On `regional`, a play took about 260 ms to get there, of a
target of 350 ms for the whole start. A is the round trip to a relay (20 ms), C that to a controller (30 ms), and D a decision.

Temporary log lines timed each step at `0710701`: one run, TLS, `byte_scale` 1, recorded traces, 4 relays of 150 Mb/s about half full, 218 plays and 82 seeks.

| Step | Least, ms | p10 | p50 | p90 |
|---|---|---|---|---|
| TCP to the controller | 30 | 31 | 32 | 34 |
| TLS to the controller | 30 | 34 | 36 | 39 |
| The call's own round trip (that of a heartbeat) | 30 | 32 | 34 | 36 |
| Prepare and acknowledgement: play; seek | 10 | 12; 16 | 24; 39 | 60; 60 |
| Log append (that of a pause) | | 3 | 4 | 6 |
| Locate | 30 | 32 | 33 | 75 |
| TCP to the relay | 20 | 21 | 44 | 70 |
| TLS to the relay | 20 | 24 | 43 | 71 |

The guess was that a decision's 120 to 150 ms were spent inside the cluster. 100 ms of it are the viewer's three round trips. The commit is
not on the path, because a token stands in for it. The surprise was that every round trip through a relay took about 23 ms more than
its path, and none to a controller did. That is the queue of the relay's capacity probes.

## Changes

| Change | Play | Seek | Resume |
|---|---|---|---|
| Before | 4 C + D + 2 A | The same, or 2 C less within 20 s of a call | C + D + 2 A |
| 1. The reply has the relay's URL | 3 C + D + 2 A | The same, or 2 C less | |
| 2. Connect to the last relay during the call | | 3 C + D, or max(C + D, 2 A) | max(C + D, 2 A) |
| 3. Keep the controller connection | | max(C + D, 2 A) | |

The reply has the URL exactly when a locate for offset 0 would have kept the plan, so no new rule decides whether a plan is usable. In the trace, all 82
seeks and 44 of 45 resumes kept their relay.

Each row below adds one change. Three runs of each, in varying order and two at a time on six cores each: `regional`, TLS, `byte_scale` 1, three relays of 120 Mb/s
a third full, 42 s, about 87 plays, 57 seeks and 19 resumes. The figures are p50 in ms, and include the startup delay of that commit, about 0.9 s. No run had a violation.

| Variant | Startup | Seek | Resume | Seeks within 20 s of a call, all runs | The 15 later seeks |
|---|---|---|---|---|---|
| `0710701` | 1,107, 1,118, 1,158 | 1,131, 1,109, 1,161 | 161, 196, 192 | 1,131 | 1,155 |
| 1 (`494308f`) | 1,079, 1,085, 1,089 | 1,105, 1,067, 1,077 | 195, 164, 205 | 1,080 | 1,106 |
| 2 (`0934a99`) | 1,078, 1,077, 1,116 | 992, 989, 1,040 | 100, 96, 119 | 1,002 | 1,038 |
| 3 (`3d98166`) | 1,076, 1,092, 1,073 | 981, 1,021, 997 | 96, 84, 102 | 1,001 | 1,003 |

These runs are too small for a p99. The slowest resume of a run was about 1 s in nine runs, 2.2 s in one of variant 1, and 3.3 and 4.4 s in two of variant 3.
Those three had their first frame within 0.4 s, and then waited for playback; why their plans had such a startup was not traced.

A first series ran four larger clusters at once on three cores each, on a saturated machine. Its load processes were up to 0.5 s late, two runs had stalls
(`0710701` and variant 2), and all variants had resumes of about 4 s. It was discarded.

**The viewer page** (`d5fd93b`), in Chromium on `regional` with TLS, one run: from its request for media to the response took 149 ms for a play and 119 ms
for each of two seeks before, and 81, 33 and 25 ms after. A forwarded connection's TCP handshake has no delay, so a real path gains more.

**The limit of change 3.** A controller holds 16,000 connections and evicts the longest idle. At 2,000 plays a second that is after 8 s, and most seeks then take
3 C + D. The simulation therefore keeps a connection for only 20 s, so that its failovers still include both handshakes.

**A side effect of change 1.** The controller recognized a set-top client by its numbered locate, and relied on that to release a vanished viewer of an
unreachable relay. A play now carries its number.

## Not built

| Option | Would save | Why not |
|---|---|---|
| TLS 1.3 resumption | No round trip | It saves only CPU time. Controllers already issue tickets |
| Early data or TCP Fast Open | C of a seek on a new connection | Nothing for a device's first connection. Early data would expose the stream's ID to a later theft of the ticket key, and Fast Open cannot race a lost SYN without a second TLS handshake |
| A seek on the open relay connection | Slow start | The handshakes are already hidden. HTTP/1.1 cannot cancel a response, so old bytes would precede the new ones, and a browser could not use it |
| The relay's address in a 103 response to a play | D: 14 ms, or 29 with queues | It is the last overlap that remains for a play. A forwarding controller would have to pass it on |
| Appending to the log during the prepare | 4 ms | The acknowledgement's capacity is what P1 is checked against |
| A larger initial window | A for each doubling | Linux takes it from the route, and has no socket option for it |
