# Reconnection storms

**Problem.** Once a shortage of CPU time had stalled some viewers, their reconnections kept the CPUs saturated, on [one machine](five-shards.md#on-32-cores) and at [the full size](full-size-with-failures.md).
On 48 machines, 181,000 viewers fell to 110,000 and stayed there, although the plays had fallen to 20 a second.

## Causes

`bench` on 4 cores, with TLS, `regional`, `byte_scale` 1/16, 8 relays, 160 plays a second and `max_cpu_load = 1`. It collapsed at 5,300 viewers. Temporary counters gave these totals for the next 20 s.

| Event | Count | Attempts that it caused |
|---|---|---|
| A viewer stalled, and closed its connection when the next data arrived | 1,719 | With the next two rows, 7,260 for 2,389 locates |
| A silence timed out | 594 | |
| A relay's response timed out | 33 | |
| A question about a silence, or a stall's report | 2,021 | 4,097 |

Nearly every attempt had its own TLS handshake, so 3,700 stalls cost about 11,000 handshakes. We had expected silence timeouts to dominate. The histories of the 48 machines show the same order of events: a stall,
data within 0.05 to 0.8 s, a close, and then 3 to 25 s without video.

## Changes in the client

[The protocol page](../docs/set-top-protocol.md) has the rules. A failover's first attempt and its first hedge at a silent relay are as early as before.

| Group | Change |
|---|---|
| Connection | A stalled viewer waits for its start lead on its connection. It locates only if the relay's clock leads by over 2.5 s, and then on that connection |
| Hedges | No early hedge of a locate whose relay is evidently alive. After 3 s, one handshake at a time, and 4 s for a relay's response. A locate continues the handshake of the question that preceded it |
| Reports | Data ends the hedges of a question about a silence. A stall's report is deferrable, has no hedge, and is spread over 10 s |

3,800 viewers play on the same 4 cores, and busy loops at nice -15 take them for 8 s. Each row is one run, on a host whose other programs ran at the lowest priority. The changed files were built with `-O1`.

| Client | Playing about 4 s after the busy loops end | 10 s | 20 s |
|---|---|---|---|
| Before, two runs | 910; 785 | 1,106; 1,045 | 881; 1,025 |
| Only the connection | 3,447 | 3,250 | 3,042 |
| Only the hedges | 893 | 1,339 | 1,843 |
| Only the reports | 871 | 1,668 | 2,475 |
| All, two runs | 3,796; 2,994 | 3,810; 3,791 | 3,799; 3,783 |
| **All, without the limit below; two runs** | 3,793; 3,641 | 3,810; 3,810 | 3,799; 3,799 |

The first version of the hedges also began only two early handshakes. That broke P5 when a group of relays paused together, in seeds 1043 and 1079 of `--faults correlated`, and gained nothing measurable. It was removed.

With that limit, and after 4 s of busy loops, the former client needed 8 s to recover, and the new one under 2 s. After 16 s, with 138 playing, the new one needed about 14 s, and plays were timely again after 34 s.

### A stale position

Four of the 8 relays are killed under those 3,800 viewers, so about 1,900 fail over.

| Client | Longest failover | Failovers over 3 s | Stalls | All play again after |
|---|---|---|---|---|
| Before | 11.3 s | 1,002 | 1,265 | 13 s |
| The changes above | 5.2 s | 817 | 1,140 | 9 s |
| And the position as of the handshake's end | 5.7 s | 1,071 | 576 | 7 s |
| **And without the limit of two early handshakes** | 5.2 s | 1,015 | 439 | 7 s |

The first version was wrong for about ten viewers, which stalled up to once a second, long after their failovers. A locate stated the position at the start of its attempt, so after 4 s in a handshake queue the plan was 4 s behind the playout clock.
The former reconnection at every stall had hidden that. A viewer that is ahead of its plan at a stall now locates.

## Refusals that keep the nodes closed

With the default `max_cpu_load`, nobody stalled on these cores, but the refused viewers' ten attempts each took the CPU time that ended streams freed. Each was planned and logged.
A relay now forwards few plays while the leader refuses most, and its `Retry-After` grows. 65 s, one run in each cell; the demand exceeds 25,000 viewers.

| Relay | 600 plays a second without TLS or delay: playing at the end | Cores of the relays' HTTP and call threads | 500 with TLS: playing at the end |
|---|---|---|---|
| Before | 4,114, with no admission in the last 35 s | 1.00 | 1,971, which is `min_streams_for_cpu_limit` |
| The throttle | 7,142 | Under 0.73 | |
| And the growing `Retry-After` | 7,023 | Under 0.41 | 3,026 |

With 160 plays a second and TLS, the old relays held 3,300 to 3,700 viewers, and those with the throttle 3,000 to 3,200 in one run and 4,600 to 4,700 in another. The host's other load explains more than the build there.
None of these runs had a stall. A refused viewer now gets its answer after up to 44 s instead of 35 s.

## What stands in the way

| Miss | Measurement |
|---|---|
| A mass failover on saturated cores misses P5 | 1,900 failovers took 5 s on 4 cores that the streams already mostly filled. Each needs a handshake of about 2.6 ms, which is 5 s of one core, and a plan |
| A flood of TLS plays lowers the number that play by up to a third | At 500 a second, handshakes take 0.5 cores of the viewers and most of the relays' 0.7, before any refusal is possible |
| With `max_cpu_load = 1`, a ramp still stalls viewers | It now recovers within 15 s and then overshoots again, at about 5,500 viewers |

## The collapse on 32 cores

`five_shards.toml` ran once at `a9c3c534`, on a host that stole 5 to 20% of the CPU time. After a burst of steal at 45 s, its 15,000 viewers fell to about 100 and stayed there for 55 s. At 97 s, 9% of the time was idle and 19% stolen.
We had guessed that the delay lines saturate, but their threads were 22 to 50% busy. Over the whole run, the relays' HTTP threads took 4.1 cores, the controllers' 2.2, and the viewers' handshakes 2.5.

Four cores do not reproduce it. With five shards, 25 relays and 70 plays a second, busy loops at nice -20 for 15 s left 70 of 2,261 viewers playing. 1,954 played 5 s later, and plays were timely after 35 s.

The next section's storm has the same signature. `five_shards.toml` has not run with its changes.

## A storm that outlasts its cause

On 48 machines, at `ca8a410e`, ten of a region's 30 relays were killed under 100,000 viewers, and 23,000 played 35 s later. With 20 plays a second, the viewers' handshakes took 10 cores, the relays' HTTP threads 7.1
and the controllers' 4.7. The leader lost its lease. It released no stream for silence: the survivors' viewers gave up their connections themselves, about 3 s after a stall.

It reproduces if the relays have their own, scarce CPU: 9 relays with TLS and `byte_scale` 1/128, of which 3 are killed at 22 s. Just before, `taskset` confines all relays to one core and the controllers to another.
Each relay has 6 HTTP threads and one worker there, so this is harsher than a 4-core host. Traces of every 20th viewer showed three loops.

| Loop | Before | Now |
|---|---|---|
| A viewer without a relay tries relays and controllers, five at a time, and sends a heartbeat every 4 s | 0.8 to 0.9 connections a second, measured | One in 17 s while relays shed them, and none at a controller |
| A stalled viewer on a live connection asks about each silence, fails over at 1.2 s, and reports its stalls | From the code: up to 2 handshakes for a question, 5 for a failover, and a report in 5 s | At a busy relay, none until 8 s of silence. A report in 160 s |
| A viewer 2.5 s behind its relay locates, which restarts the late relay's reads. From the second time on, a retry delay of 25 ms closed the connection that the locate should have used | A locate and a handshake about every 5 s | A locate in 20 s, on its connection |

The handshakes also starved the workers, which got 0.13 cores of the one, against 0.63 for the HTTP threads. A relay now pauses its handshakes while a worker is over 150 ms late.

Each row adds to the previous one, with 7,000 viewers, and is one run. The host had other load at a low priority. Connections are accepted ones a second, at 56 to 61 s.

| Change | At relays | At controllers | Playing at 62 s |
|---|---|---|---|
| Before | 3,899 | 2,109 | 530 |
| Backoff after a shed handshake, and rarer reports | 2,212 | 654 | 988 |
| Also after a slow one, and 8 s of silence | 1,065 | 4 | 246 |
| The relay's pause, and the locate without a delay | 361 | 2 | 2,399 |
| The limit of 20 s | 47 | 1 | 5,707 |
| **As released**, with two small corrections | 114 | 1 | 2,499 at 60 s, 61 at 65 s, 4,533 at 82 s |

We first guessed that shed handshakes dominate. Most completed, after seconds, and were then discarded. The second and third rows relieve only the controllers; they did not restore playback.

With 4,500 viewers, the former and the released build ran at the same time, on 5 cores each.

| Build | Playing at 30 s | 35 s | 45 s | 62 s | Connections a second at relays, at 56 to 61 s | Stalls after 45 s |
|---|---|---|---|---|---|---|
| Before | 271 | 164 | 178 | 398 | 3,348 | 1,081 |
| **Now** | 978 | 3,994 | 4,327 | 4,326 | 30 | 0 |

| What remains | Measurement |
|---|---|
| The first 5 s are unchanged, because P5 needs a failover's five early attempts | 1,442 connections a second at relays and 757 at controllers, and most viewers stall |
| 100,000 viewers whose handshakes are all shed still open about 5,900 connections a second, not a few hundred | From the unit test. A longer delay would outlast a parked stream's 2 minutes |
| With 7,000 viewers, the workers stay saturated and viewers keep stalling | About 1,800 stalls a second at 80 s. We did not measure whether one core carries that many without a failure |

## Not built

| Option | Why |
|---|---|
| A backoff after timeouts | Paused relays cause them too, and P4 allows only 5 s after a shortage ends |
| Deferrable handshakes on threads with a low priority, which the CPU load would not count | It would recover part of that third. Any other busy program on a relay's host would then delay all plays |
| A longer silence timeout while the backup relay is slow too | A sixth of the stalls had a timeout, and the extension would use P5's whole margin |
| A `102 Processing` while a call waits for a live leader | It helps only after the handshake, where a locate now hedges late anyway. Plays would gain |
| Resumption at relays; one certificate verification for each relay | A viewer rarely connects to one relay twice now. A cache in the load generator would save what real devices pay |

## On separate machines

With all of these changes, [the full size](full-size-release.md#groups-of-failures) recovers from the loss of ten relays within 25 s. [A million viewers](next-target.md) on saturated hosts do not.
