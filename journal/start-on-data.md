# A start that waits only for its data

**Problem.** With [a burst](start-bursts.md), the planner stated a delay of 40, 90 or 150 ms for queues, plus an estimate of TCP's slow start: up to 185 ms on
`regional`. A client that already held the burst waited that out. Stock players had no burst. The relay began its origin read at the commit, one backbone
round trip after it knew the plan. The least time for a play through a relay is 3 A + B + 4 = 74 ms until the first byte.

## Whose clock waits

| Design | Result |
|---|---|
| The client starts early, and the relay's clock stays | Not built. The client's clock leads the relay's for the whole plan, by up to 0.4 s of a guard time of 0.6 s |
| The relay holds its clock until the burst is acknowledged | Not built. A lost acknowledgement lets the client lead by a retransmission timeout, and the relay sees acknowledgements only at its steps |
| The relay's clock starts at the first frame, and the client's when it has the burst (chosen) | The client is never ahead, so it has at least the former guard time. Clients of 0.3.0 already have the rule, as an exception, and gain too |

The planner lost its estimate of slow start and its three backlog classes (last in `54a7374`), and so searches one path instead of up to three. The burst, its
reservation and the checker's account of it are unchanged.

The price is a client whose clock is behind the relay's by the burst's transfer time. Schedules tolerate 100 ms of that, and the overflow check of the load generator stays
on within that. A later client leaves the excess in its socket. Seed 911617 showed a gap in that old rule: such a client paused with a buffer that was full to the
last byte, and the first keepalive after its resume overflowed it. It now leaves 64 bytes free. The load generator of 0.3.0 can still report that overflow.

The client still waits for the whole burst, about 1 s of video, and not only for its start lead of 0.46 s. That could save one round trip of slow start at
`byte_scale` 1, and would halve the video that protects a new connection.

## Each change alone

`regional`, TLS, no probes, calls through relays, links under half full. One build had temporary switches, and its variants ran alternately on three cores,
from which the host stole 1 to 28%. *Scaled* is a tenth of 400 plays a second on 50 relays, with titles of 1.3 Mb/s at `byte_scale` 1/16, for 15 s: 583 plays. *Full* has titles of
2 Mb/s at `byte_scale` 1: 190 plays, too few for a p99. No run had a stall or a violation.

| Startup in ms; each row adds a change | Scaled: p50 | Scaled: p99 | Full: p50 | Full, simulated: `regional`; `rural` |
|---|---|---|---|---|
| The stated delay | 154, 142 | 373, 156 | 199, 210 | 199; 503 |
| No stated delay | 126, 108 | 176, 158 | 205, 198 | 188; 508 |
| The origin read starts at the prepare (chosen) | | | 193, 190 | 176; 482 |
| Concurrent reads of a burst (removed: no gain) | 107, 96 | 164, 140 | 194, 184 | 174; 483 |
| `initcwnd 40` on the routes of relays and origins | | | 166, 166; 153 without concurrent reads | |

- With concurrent reads, one scaled run of 30 s with probes had a p50 of 101 and a p99 of 157 ms, against 288 and 530 ms for `54a7374`. One without probes and with a single title had 112 and 157 ms.
- **The scaled runs hide slow start.** Their burst is about 10 kB, and fits the initial window. At `byte_scale` 1 it takes four more round trips, which
  the stated delay had estimated well. So removing that delay gains little there, and the start misses 150 ms.
- Linux takes the initial window only from the route or from a BPF program, and both need privileges. The setting is documented. The testbed does not apply it on
  paths with delay, so that its figures are those of the package; the row above used a temporary patch.

## The read before the commit

The bytes wait in a second stream without a viewer or reports, so an aborted seek leaves the playing stream untouched. The commit moves that stream's window
and pending reads. An abort sends no release, so a prefetch expires after 0.5 s, and starts only if the free pool holds what the ingress can deliver in that time.

## Stock players and the viewer page

A stock player's start rule is unknown. With the paced startup, one that plays its first frame at once led the relay's clock by up to 0.8 s. With a burst it cannot lead, and TCP's window
handles a lag as before. The gain is smaller than we expected, because the relay's lead already beat the paced 0.8 s on idle links.

The page keeps its picture 0.2 s behind the relay's clock, for its decoder. It now starts before that if it holds enough more video for the growth of the guard time to cover the lead.
Its play needs a CORS preflight at the relay, so it connects while the viewer reads the title's description. Catalog requests stay with the controller that served the page.

| 20 ms to relays, 10 ms backbone, no TLS, 1.2 Mb/s, `byte_scale` 1; seven tries, in ms | `54a7374` | Now, with calls through relays for the page |
|---|---|---|
| `stream.ts` at a controller, until 0.8 s of the mean rate has arrived | 199 to 289 | 182 to 217 |
| The page in Chromium, from the click to `playing` | 541 to 555 | 273 to 284 |

## Faults

| Check | Result |
|---|---|
| Seeds 1 to 500 | All pass |
| 2,000 seeds from 910000 | `54a7374`: no failure. Before the keepalive fix: that overflow, and a queue's answer that was 4 ms late (911031) |
| 2,500 seeds from 920000 | Admissions resumed after 1.9 s in one (921895). No stall or overflow |
| The simulated fault matrix, 36 cases on each of `regional` and `rural` | No stall. On `rural`, `controller_without_relays` answered a queued viewer 0.11 s late |
| `bench`: a killed relay, a paused relay, a paused origin and a killed controller, on both profiles | No stall and no violation. With about 15% steal, failovers took 0.76 and 1.39 s after the kill, and 1.57 and 2.25 s after the pause |

The two late answers and the admission outage were not traced. Those builds also had the first calls through relays.

## Next

1. Trace those three failures.
2. At `byte_scale` 1, slow start is all that remains: 90 ms on `regional` and 300 ms on `rural`. Let the package set the initial window, after runs on slow access links with short queues.
3. A seek costs as much as a play, because it opens a new connection and starts slow start again.
