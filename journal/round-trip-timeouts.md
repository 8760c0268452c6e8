# The controller's timeouts on a slow path

**Problem.** The controller's timeouts were constants tuned on loopback. Reading the code predicted
three failures, and `slow_network_test.cc` has a scripted shard for each: a drop is never cleared while
a relay answers in over 100 ms, a node behind a queue of over 400 ms is unreachable, and a standby never
takes over while its reads take over 225 ms.

| Timeout | Was | Is |
|---|---|---|
| Acknowledgement | 400 ms from the command | The node's round trip bound plus two retransmission timeouts, at most 2 s. Each acknowledgement restarts it |
| Progress query | 100 ms; later answers discarded | The slowest asked relay's round trip bound plus 100 ms, and then until most streams have answers. Each answer carries its age |
| Wait for capacity | 250 ms | 250 ms plus four round trips |
| Gap between first answers after a takeover | 150 ms | Plus three least round trips, for slow start |
| Store outage, as the standby sees it | A gap of 250 ms between reads | 250 ms more than the measured read time |
| Leader silence | 600 ms | Plus three read times |
| Repetition of an etcd call | 150 ms | Plus the measured reply time |

On a path without delay each formula gives the old value, so the figures measured there still apply.

## Options for the progress query

| Option | Verdict |
|---|---|
| Wait for every relay | One silent relay of 300 delays each round of an origin's drop by 400 ms |
| A deadline from the measured round trip alone | A drop raises the round trip before any sample shows it, so the first round is lost |
| Keep late answers for the next round | The next round selects its streams at random, and needs a second path for old answers |
| The deadline, but only once most streams have answers (chosen) | A congested relay holds most streams of its own drop, so it is awaited. A straggler among many is not, and its late acknowledgement lengthens the next deadline |

Only the last was built. A report's age comes from the ledger time in the acknowledgement. The time since the
query was sent would count the queue on the way to the relay too, and put a stream's clock too far ahead.

## A case that the reading missed

A standby that reaches more nodes than the leader needs a read and an append between two appends of the leader.
With a store latency near the 100 ms heartbeat interval, or with a busy leader, it loses that race every time. A
leader that reaches fewer than half of its nodes now pauses once a second for a poll interval and two append times.

## Priority

Control messages share a congested link's queue. Marking them would help only where routers honor the mark, so
nothing depends on it. Node connections set `TCP_THIN_LINEAR_TIMEOUTS`, so that repeated losses do not double the
delay. Its gain was not measured.

etcd's election timeout stays at 400 ms, which is ten times the longest backbone round trip of the profiles.
