# Clients call relays, and back off

## Problem

Each play opened a TLS connection to one of two controllers. On 133 machines, plays stopped getting replies at about 1,400 a second. The client made
that permanent: it retried every 200 ms without jitter, ignored `Retry-After`, hedged every attempt, and reset each attempt after 2 s, which cost a new
handshake. It also gave a play up at its first `overloaded`. A viewer in a region without relays was told `not_leader`, because the leader holds such a
locate for 2.5 s and the attempt timed out first.

## Design

[The protocol page](../docs/set-top-protocol.md) has the rules. The reasons:

| Rule | Reason |
|---|---|
| A call tries two relays before any controller | No single failure then sends a call to a controller |
| Only the first hedge of a call is prompt; later ones wait 1 s more | A relay sheds a queued call after 1 s. So an overloaded relay has answered before the hedge that would reach a controller |
| A refused call stays at its server, and a shed one is not hedged | The connection is open, and the server has shown that it is alive |
| A shed play returns after `Retry-After` plus up to 4 s | The last plays of a backlog arrive within 5 s, which bounds the leader's idle time |
| An admitted stream's delay is at most 3 s | Its calls are its heartbeats |
| A question about a silence goes to the backup relay | The silent relay cannot answer it, and the connection then carries the failover |
| Without a list, a play goes to a controller, and the list is requested after the reply | A request before the play adds a round trip, and one beside it a handshake |

## Measurements

### A backlog, in a model

`tests/simulation/play_backlog_test.cc` runs real client cores and relay forwarders against a leader with a fixed rate. At ten times the test's size, 120,000 plays arrive
within a second at 300 relays, and the leader admits 8,000 a second. A duplicate costs it as much as an admission. The model has no CPU time of clients or relays, and no media.

| | Limit | Model |
|---|---|---|
| Half admitted | 7.5 s | 7.6 s |
| 95% admitted | 14.25 s | 14.8 s |
| All admitted | 15 s | 18.6 s |
| Handshakes for each play | 1 | 1.93 |
| Attempts for each play | 1 | 4.0, none at a controller |

### Latency, in the simulation

`scenarios/startup.toml` with 300 initial viewers, 4 plays a second and 200 seeks an hour; a relay is killed or paused at 30 s. Seeds 1 to 3. The first row of each pair is the
client's first version with every viewer calling controllers. The rows differ in a few unrelated commits. Probe padding delays each round trip through a relay by up to 50 ms.

| Network | Calls go to | Start p50, ms | Seek p50, ms | Longest failover after a kill, s | After a pause, s |
|---|---|---|---|---|---|
| `regional` | Controllers | 341-364 | 288-309 | 0.23, 0.28, 0.33 | 1.32, 1.34, 1.49 |
| | Relays | 282-311 | 340-365 | 0.31, 0.32, 0.57 | 1.49, 1.49, 1.50 |
| `rural` | Controllers | 840-852 | 634-655 | 0.55, 0.55, 0.62 | 1.67, 1.78, 1.86 |
| | Relays | 637-659 | 702-721 | 0.47, 0.77, 0.82 | 1.67, 1.81, 1.84 |

A start gains 55 to 200 ms. **A seek loses 55 to 65 ms, and the slowest failover after a kill up to 0.25 s.** The call used to run on a kept connection while the handshakes with
the relay ran beside it, and now follows them.

### A burst in the load generator

`bench`, TLS, 4,000 plays in 0.5 s, with 4 relays and 20 load processes confined to 3 cores. The host took 0.05 to 0.6 of them, so the runs are not comparable in detail.

| Variant | Admitted | No answer |
|---|---|---|
| Each play starts on time | 274; 1,106 | 3,726; 2,894 |
| Plays wait for the handshake thread in batches of 32 | 1,055 | 2,945 |
| Hedges wait for it too, and a play with a timeout is repeated for 15 s | 3,464; 2,905 | 0; 0. The rest got `no_cpu_time` |

The guess was that pacing the starts would do. It did not: a starved thread took over 0.42 s for one batch, so every play still hedged, and
the hedges doubled the thread's work. The last two changes were not measured apart.

## What failed

| First version | Effect | Now |
|---|---|---|
| The hedge delay of a locate was that for a kept connection | On `rural`, failovers hedged just before their reply | It includes the handshakes |
| The question about a silence and the locate shared one connection | On `rural` the question still held it at the timeout, so the locate began new handshakes. Two of a few hundred seeds with single faults missed the failover target by 13 and 43 ms | A distant client opens two |
| The first reply always won | A hedge's redirect overtook the first attempt's media by 9 ms, and the client reset that connection: the first frame took 0.79 s, although the media had left at 0.45 s | It waits 75 ms + 2 R |
| A play past its deadline cancelled its retry and waited for its last attempt | That attempt's timeout extended the deadline, with no retry scheduled. Three of 500 seeds hung | The next failure schedules one |

## Unseen seeds

| Build | Seeds | Failed |
|---|---|---|
| The first version | 2,000 of any kind | 0 |
| With the changes above | 2,500 of any kind | 3: one failover took 0.682 s against 0.68 s, and decisions paused for 1.72 and 1.74 s against 1.6 s |
| The same | 1,000 with single faults on `rural` | 1: a failover took 1.13 s against 0.98 s |
| 0.3.0 | The same 1,000 | 0 |
| With the shorter hold below | 2,500 others of any kind | 0 |

In both pauses the leader heard no relay, and held a hedged play for a second before it refused it. That hold allowed for the hedge delay, but not for the hedge's
new connection to a relay. It is now 225 ms shorter for such a play.

## Queue polls while the leader hears no relay

A refusal is decided 1.5 s before the end of `wait_s`, which leaves time for one hedge of a poll. That hedge went to a second relay, which waited for the same leader.
A final poll now hedges at a controller. The test was `scenarios/saturated.toml` on `rural`, with relays of 100 Mb/s, 250 viewers, 20 plays a second, and the leader's
inbound traffic from relays blocked from 12 to 17 s. Of seeds 1 to 60, 13 broke P6 before the change and 3 after it. In those three, an attempt to admit the request waited for
relays, so the poll got `queued` up to 0.4 s late, and the next poll's hedge was late. In two of them the refusal was logged at the moment of that reply.

## Not done, in order of gain

1. **Nearly every play of a backlog hedges once**, because a client cannot tell a relay that queues its call from one that is cut off. A `102 Processing` from a relay
   that has queued the call would halve the handshakes.
2. **Seeks in the simulation** still open a connection. Real ones use the media connection, which needs no second descriptor and has left slow start: in `startup.toml` their p50 fell from about 255 to 92 ms,
   together with the changes of the pacing. A spare connection was the other option, and would have cost a handshake for each viewer.
