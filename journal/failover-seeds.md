# Failover defects from seed sweeps

A sweep of 100,000 seeds had 35 failures, and 54 seeds missed a failover target. Each trace was read
for the one stream concerned. Some were errors of a check; see [relaxed-tests.md](relaxed-tests.md).

## Causes

| Seed | Symptom | Cause | Change |
|---|---|---|---|
| 9030582 | Duplicate frames | Cancelling a switch added a splice from rendition 3 to rendition 3. The client's rendition matched both splice lists, so it got 409 and sought back. The first guess, that the client had named no rendition, was wrong: the trace does not print it | A return to a planned rendition adds no splice |
| 7019513 | A stall ends at 3.04 s | The plan had a startup delay. The playing client ignored it, underflowed and started again | The client stalls at once if its lead exceeds its buffer |
| 7014008, 9021311 | A 3 s restart at the floor rate | The backup relay's load and remaining backups exceeded its limit. Urgent changes of other streams ignored all backups | For 2 s after a failover they leave that relay's backups. A stalled stream may use the whole limit before it gets the floor |
| 9052166, 9087879 | An underflow seconds after the failover | The old schedule ran 1.2 s late with about as much guard time, and the relay assumed that this guard time grew | With under 1 s left the stream catches up, in a lower rendition if need be, or stalls at once. The plan states its real guard time |
| 9066349, 9093693 | The new relay is silent for 1 s | A move was planned from the acknowledged offset, and the viewer had more | Such a viewer gets a new plan |
| 9010722, 9032768 | A relay without origins keeps its viewers | It checked only at a stream's steps, and only if the plan still had a backup origin. An origin failover had just removed that | Every plan names a second replica. The check runs every 100 ms, and covers unfinished cache fills |
| 9091208 | A timeout on a healthy relay | A new plan reset the send target, and the next step was 1.4 s away | Due bytes stay due, and lag shortens the steps |
| 106759 with `--faults single` | The same | After an origin failure, the stream with the most guard time waited 1.5 s for one read | The relay withholds 4 bytes as keepalives |
| 406754 with `--faults single` | The first frame on the new relay takes 1.6 s | A relay was quarantined for timeouts of its own 1 s pause. The early deadlines on the full backup expired before any frame was sent | Reports just after an outage do not count. Early deadlines last for 0.5 s of the schedule |
| 315547 with `--faults overlapping` | A suspended stream never returns | It was planned into the spare, and then aborted like an admission that lacks the spare, every 15 ms | A returning stream must fit only the limit |
| 418030, 425001 with `--faults single` | Stalls on other relays, 2 s after a partition healed | The returning relay's cache fill was seconds overdue, so its origin served it first, at twice its rate | Lag beyond 1 s does not advance a fill's deadlines |
| 418030 again | A stock player reconnected to a relay without origins every 6 ms | Only a player that never connected was moved | So is one that received nothing |
| 418863 with `--faults single` | No admission for 1.59 s | Each failed read of the log postponed a takeover by up to 250 ms | Only 250 ms without a successful read does |
| 7018070 | Overbooking | A leader was cut off for 0.4 s during a mass seek. The seeks of two relays went to the first that answered again, and were logged although its link stayed overcommitted. A first guess, forced plans, was wrong | Such a seek is planned again if its own relay is back |
| 11000805 | Overbooking after an origin kill | A renegotiation moved streams to the dead origin, their backup, and they were forced back | Only a forced change moves to an unreachable origin, and a resume there needs a backup |
| 11065891 | An origin never came up | The hello of a dead process arrived after its successor's, and replaced that session | When a session closes, the node's other connection gets one |
| 12027178 | A 4.4 s stall | Paused streams, whose backups are only floors, resumed on the backup relay like stalled ones, and took the backups of playing streams. Restarts at 2.8 and 4 times the floor, the first attempt, did not fit either | A resume leaves the backups of the failed relay |
| 12077451 | A relay's buffer is overbooked in the log | Seeks took the buffer that a failover had released, and were logged before that failover | The check before logging covers the buffer as well as the links |

Two changes came from reading these traces, without a seed that failed for them. A locate call that
waited is planned from the client's present position. A
transfer takes 40 ms of the link at most, and a reconnected stream does not read ahead: on a 20 Mb/s link
one 512 KiB transfer takes 0.2 s.

One defect came from reading the client. If a connection ended inside the first header after an unresolved
switch, the client named the previous frame's rendition, so the controller chose the wrong splices or
answered 409. The client now discards a partial header and requests it again. The simulation cannot find
this, because its data messages state their rendition.

## Results

`simulate --faults single --seed 100000 --seed-count 40000`. The changes were measured in groups, and
other parts changed between the rows, so no row is the gain of one change.

| Version | Stalls | Late failovers | Missed targets |
|---|---|---|---|
| Before | 15 | 12 | 60 |
| The first version of most changes above | 11 | 2 | 22 |
| With keepalive bytes, the immediate stall and unfinished fills | 3 | 0 | 12 |

The last 3 stalls follow capacity drops. The second row has stalls that a fix caused: a schedule that
catches up with the least guard time was also assumed to grow it, so it got 480 ms steps. A first fix for the
reset send target backdated the previous step. It did nothing, because a commit steps the stream again at once.

The first rule for a late schedule tested the video that was buffered at the failover. Two of 25,000 seeds
then stalled, because their schedules were spending that video before a downgrade. The rule now samples the
schedule's next 10 s.

The remaining missed targets are not errors of logic. On a full link of 20 Mb/s the first frame waits about
0.5 s behind streams that are closer to a stall. An earlier deadline for it would delay streams that are
starting, so we accepted these misses. That conclusion was wrong: the first read had a stale deadline; see
[failover-time.md](failover-time.md#a-lead-on-the-schedule-after-all).

Failures from later sweeps:

| Seed | Cause | Change |
|---|---|---|
| 32004788 with `--faults single` | In a region of two relays, a move for an upgrade left no backup, because the former relay was excluded. The new relay was cut off from viewers | The former relay may be the backup |
| 35019300 | A stream with under 1.2 s of guard time withheld no keepalive bytes. Its origin failed, an upgrade raised its guard time, and its next read waited past the client's timeout | Only a stream with the least guard time withholds none |
| 1 of 12,000 with a relay fault forced into the first 6 s | Young streams took the whole limit to catch up. The last stream to fail over had lost its backup capacity, and got a 9 s startup at the floor rate | It gets a forced plan with a normal startup, and the renegotiator makes room |
| 830021 of the black-box client | A relay was killed 0.3 s into a 0.8 s startup. For a locate with only `Range`, the estimated clock was never before the first frame, so it advanced by 0.49 s and the buffer later overflowed by 1.6% | A running clock keeps its planned value if the offset is within the plan or the buffer |

## Options not taken

- **Capping a read's deadline at the client's silence timeout**, instead of keepalive bytes. In a capacity
  drop, old streams would then no longer yield to young ones. Not tried.
- **A short acknowledgement timeout for each viewer.** It needs a second system call for each write, and
  resets viewers with a lossy access link. The relay instead disconnects early only when no viewer at all
  acknowledges, which costs a busy relay one comparison. Not tried.
