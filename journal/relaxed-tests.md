# Review of relaxed tests

Several checks were weakened after they failed. Each was reviewed by someone other than its author:
either the check was wrong and needs a replacement as strict, or it was right and the system must change.

## Verdicts

| Change | Verdict | Now |
|---|---|---|
| A missed failover target became a note | The misses were real, and wrongly explained | Restoring the check exposed their main cause; see [failover-time.md](failover-time.md). Then 4 of 3,000 seeds still missed. The project keeps speed targets out of tests, so misses are counted and printed, and only the 3 s promise fails a seed. That is weaker than the first check |
| All nodes up after repair: 8 s became 40 s | Wrong only for a relay in quarantine | 8 s again, and 32 s more for quarantine alone |
| A new viewer plays: 60 s became 10 minutes | Right. An empty cluster refused plays while fills of titles that nobody requested ran in series | 60 s again. A title gets no new copy 10 s after its last request |
| Release: 15 s became 15 s plus the queue wait | Wrong only for a queued viewer, who has no reservation | The queue must empty first, and then 15 s apply. `max_reclaim_s` also counts from the admission |
| Playback after repair: 10 s became up to 130 s | Wrong: a longer, stated startup is permitted | Kept. The startup must still begin within 10 s |
| Overlapping faults excuse time bounds | The bounds assume one failure | Kept |
| Any one recent failure excused a stream released as vanished | Too wide, and it hid a P2 fault (below) | Two failures are required |
| A relay cut off from all origins counted as several faults | It is one node's partition | A single fault again |
| Resumes and seeks of suspended streams were not checked | They may use the spare, but not exceed the limit | Checked against the limit |
| Any node failure added 3 s to P3 | Some extension is needed; this one was not derived | 1.5 s for a controller or store, 2 s for a relay or origin |
| An origin failover ended at the first logged change | The former end, the last change, was wrong too: neither is a frame's arrival | Each viewer who has to reconnect is also timed to its next frame, under P5's bound. A gap shorter than the client's silence timeout is still not seen |
| The relay catch-up test lost its backup origin | Wrong: with two silent origins a relay now closes the connection, which has its own test | Kept, with the same limits |
| The power-loss test allows late queue replies | Wrong: no node runs that could answer | Only a wait that the outage interrupted may be late: by the outage's length, or until 3 s after it. A first replacement allowed only the 3 s and failed, because ledger time stands still while no node runs |
| One stream switching to its floor disabled the backup check for all streams | Too wide | Only those streams count at their floors |
| The limit of 30% suspended streams was removed | Right: 26 of 70 streams were suspended for a shortfall of 25% | Asserted again after 60 s, as at first; see [renegotiation.md](renegotiation.md) |
| The TLS test waits for an etcd member before it queries it | Wrong: it raced with that member's start | Kept. The refusal without a certificate is checked once the member answers |
| Two fuzz assertions on values of a mutated catalog, and one on frames after a corrupt one | Wrong: such input has no defined values | Kept |

## Faults that the stricter checks found

| Symptom | Cause and fix |
|---|---|
| Ten playing streams were released at once (1 of 4,000 seeds) | A relay counted as down for a moment and returned on the same connection, so it never reported its viewers again. The controller now asks |
| A queue reply 0.4 s late (1 of 6,000) | The client's 2 s long poll waited on a controller without power. Polls now last 0.5 s near the deadline |
| A second failover after a planned move | The viewer was one write ahead of the new schedule, and the relay's long steps exceeded the silence timeout. Steps stay short until the schedule reaches the viewer |
| A failover of 3.02 s from a relay that was cut off from viewers | Its egress estimate fell, so the controller assumed congestion and sent each viewer back for a second silence timeout. That attempt now gets 0.4 s |
| Seven overflows in a run that was starved of CPU time | A stalled load viewer read the whole socket backlog. It now reads only what fits, as the player does |

An admission once exceeded the backup spare by 0.5%. Seeks, resumes and new backups can reach the log
before an admission that was planned earlier, and did not make it be checked again. They do now. The
original seed was not reproduced, so this cause comes from reading the code.

## Not changed

A takeover restarts the timeout of a vanished viewer, because heartbeats are not logged. A shorter
timeout after a takeover would meet 15 s more often, but would release live clients that call every 9 s.
Holding a reservation longer costs only time. [Silences are logged now](slow-controller-and-vanishing.md).

## The independent client

Its first run reported four late frames after relay failures. All were young streams that had stalled
within the permitted 3 s; the check had not delayed their later deadlines by the stall. Its first
capacity drops changed almost no stream, because three relays keep a third of each link spare. They now
use links without spare.

At a load average over 200, one frame was 0.15 s late on a stream that did not use the failed origin. It
coincided with the start of a fault command, which appeared to take 0.6 s. Starting a process can block the
client's event loop, so faults now come from a separate process. That cause is likely but not proven.

Another run had one frame 0.05 s late, 3.7 s into a playback. This client states only its offset, so after
a young stream's failover the new relay restarts the clock, and a client that keeps its own has no guard
time left. The protocol tells a stalled client to adopt that clock. The check now does so, if playback then
continues within 3 s of the failure. Earlier records show this effect; that run's record was not kept.

On a link that dropped to 22.5 Mb/s, reservations stayed 0.2% above the capacity past the 2 s bound. Estimates
are known to be coarse below 50 Mb/s. That is not fixed: P3 now states the assumption, and the test runs at
`byte_scale` 1 instead of 1/4. These changes to the test were made by its author and have had no second review.

The client first used the wall clock. When the virtual machine was suspended, that clock stepped by 20 s and
every stream seemed 17 s late. It now uses the monotonic clock.

## Later changes

A second reader went through the independent client's checks and the power-loss bound. The power-loss
bound follows from ledger time standing still. Running the drop at `byte_scale` 1 avoided a known miss
instead of fixing it. [The estimate has been fixed since](slow-links.md), and the test runs at 1/4 again.

Two more changes are [reviewed below](#independent-review-of-these-changes). The rolling-restart test gives
`check` the measured drift of the wall clock, which is 0 on a steady one.
The quota test writes distinct keys and then deletes them,
because under ThreadSanitizer compaction freed overwritten values faster than the test wrote them.

## Checks that failing seeds showed to be wrong

These were changed by the author of the failover fixes.

| Seed | The check | Now |
|---|---|---|
| 9096584, overbooking | It counted stored segments after a prefix that had already sent every byte. No relay gets such segments | They are not counted |
| 9051053, lost admission | Both controllers were cut off from viewers for 11 s, which excuses a release. Resuming one from a pause had ended its partition in the record | A partition and a pause of one node are two failures |
| 9029810 and 9087818, late failover | A partition between relays counted as a relay failure | Only a partition from media peers counts. This excuses fewer stalls |
| The same two | A client that closed a working connection to shorten its startup was timed from the fault, 8 to 10 s earlier | The client marks that disconnection, and it is not timed. Its frames are still checked |
| 9032768, late failover | The network model held a reset until earlier data was acknowledged. TCP does not | A reset passes |
| 405665 with `--faults single`, a missed target | A planned move 2.9 s after an origin failure was timed as a recovery, because the viewer needed a second plan | A disconnection after another relay was logged is not timed from an origin's failure |
| 512770, a missed target | An upgrade moved a viewer 2.5 s after its relay had recovered from a 0.1 s pause, and was timed from the pause | An upgrade that is logged after the recovery is not timed |
| 235633, a stream remained | A model stock player repeated its play request after it had stopped | It does not |

The drop in `test_capacity.py` has four origins instead of three. With three, the spare absorbed nearly all
of an origin's drop: five runs changed 0 to 7 streams, and the test requires at least one. Its bound on
the estimate went from 10% to 5%.

## The soak's memory checks

These were changed by the author of the soak's fixes, after the old checks had failed; see
[the soak](soak.md).

| Was | Now |
|---|---|
| A controller's resident memory grows by at most 10% + 2 MiB | Its allocated heap does, and resident memory is within 64 MiB of it. Controller 0 would still fail the old check in two of four runs |
| The same for a relay | Its memory outside the fixed pool does, and relay 0 ends with no allocated block |
| Reservations are 0 after 80 s | After 200 s, because an unused cache fill stays for 120 s by design |

## Independent review of these changes

A model that wrote none of the code read the changes to the tests, the checker, the simulation, the
benchmarks and the scenarios from `cf91fac` to `4bb51e5`.

| Change | Verdict |
|---|---|
| Clock drift in the rolling-restart test | As strict: the tolerance is only the measured drift |
| Distinct keys in the quota test | As strict: the quota must be exceeded, and writes must then resume |
| No stored segments after a complete prefix; resets in the network model; the stopped stock player | Corrections of the model |
| A partition and a pause are two failures | Correct: a resume does not end a partition |
| A partition from nodes that exchange no media is no failure | Stricter |
| Startup replans, planned moves and upgrades are not timed as failovers | Accepted: frames and stalls are still checked. The client marks a replan only on receiving data, so a silent relay cannot cause the mark |
| The black-box test at `byte_scale` 1/4; the estimate within 5%; at most 30% suspended after 40 s, not 100 s; shorter recovery times | Stricter |
| Four origins in the capacity test | Stricter: less spare absorbs the drop |
| The low recovery probe lasts 0.25 s, not 1 s | A milder input, with a shorter time for the recovery. A 1 s dip is no longer tested |
| `drop_matrix` sets `max_cpu_load = 1` | As strict: refusals for CPU time would leave the link partly empty |
| The soak excludes a relay's pool | Accepted. The new check for allocated blocks is exact, but covers one relay |
| The soak waits 200 s, not 80 s, for an empty ledger | Needed for cache fills. It also applies to streams, which did not need it |
| The soak limits the growth of a controller's heap, not of its resident memory | Weaker. It finds leaks, but does not show that resident memory levels off |

The black-box client has these gaps, which only the history checker and the simulation cover:

- For P1 it sees current reservations, not future ones or the backup spare.
- For P3 it checks the 2 s to clear a drop, not the 1 s to detect it.
- For P7 it sees changes of relay and rendition, not of origin or rate.
- It never pauses or vanishes, and does not time admission outages.

## Restored

Two checks that the reviews called weaker are as strict as at first again. A missed failover target fails
its simulation seed, which 7 of 100,000 seeds do. The soak limits the growth of a controller's resident
memory as well as its heap; [that growth is fixed](soak.md#leveling-off).

## The client buffer in `random_operations_test.cc`

The test checked the buffer level at every keyframe from the plan's clock on. A resume with a long
startup delay sets that clock back, for example from 28.6 s to -0.2 s, and the test then counted 28 s of
played frames as buffered. In the three plans that were traced, nothing was sent until the real level
allowed it. The check now starts at the position where the stream stopped; its limit is unchanged.

Of seeds 0 to 999, 14 failed for that reason. Four others still fail, and are not among the test's ten.
In three, a playing stream reconnects on a full link and takes part of the spare, as its priority allows.
In one, rounding puts the fetch schedule 2 bytes behind the send schedule, where the test allows 1.

## The black-box client's start of playout

These were changed by the author of [the fixes for late seeks](young-streams-in-a-drop.md). The check
started playout after `startup_delay_ms`. The protocol starts it when the relay's clock reaches the
position.

| Seeds | The check | Now |
|---|---|---|
| 770008, 770044, 770054, 780050 | A drop gave a viewer who did not play yet a longer startup, which the relay stated. The check kept the first one | It adopts the stated clock, if the viewer was disconnected before its start and within 2 s of a drop. The buffer check uses that start too |
| 770031 | Nobody reconnects after a pause shorter than the silence timeout, so the failover lasted until the playback's end | It also ends with the first frame that arrives over 1.2 s after the failure |

The records of seeds 780010, 780017, 780028 and 780040 still fail. A model that wrote none of the code
accepted both changes, and asked for the one to the buffer check. It rejected a third, which is removed: 0.8 s
more for a start with too little buffered during a drop. That assumed a second locate that this client never makes.

## The reclaim bound under controller faults

The simulation checked `max_reclaim_s` only without faults. The author of the takeover fix extended that to
controller faults, and then removed two kinds again after seeds failed.

| Omitted | Seed | Cause |
|---|---|---|
| A controller cut off from the relays | 32002346, 23.0 s | It cannot learn that the viewer has disconnected |
| A paused controller | 41001119, 19.9 s | When it resumes, it forwards a call that is 11 s old, which the leader takes for a sign of the viewer |

That defect is [fixed](slow-controller-and-vanishing.md#evidence-with-an-age), and the check now covers every fault
that does not cut a running relay off from a controller.

## A cached stream that is drained

In seed 83087054 a relay lost its origins, and served a cached stream without a gap until it was drained
2.6 s later. The next frame came 27 ms after that, but the checker counted from the fault.

If a stream was cached on a relay that lost only its origins, and a drain ended its connection, the time now counts from
1.5 s before the disconnection. That is the client's longest silence timeout, so the figure is still an upper bound
of the time without bytes. The first version covered every partition, which the independent review rejected.

## A resume after a deep drop

`ResumesNoStreamIntoABacklogOrWithAnAlmostEmptyBuffer` expected a resume 2 s after the drop. A link whose
streams have [released their floors](deep-drop.md) now stays closed for 5 s. The test expects a refusal at
4.9 s and a resume at 5 s. It was changed by the author of that change.

`ReleasesFloorsInEachBatchOfALargeLink` allowed 5% of suspensions while such a link kept 15% free. With 22%
free it has up to 6.6%, and allows 7%. The defect that it covers suspended a whole batch, which is a third.

## Independent review of the changes after `f934aed`

A model that wrote none of the code read every later change to the tests, the checker, the simulation,
the testbed, the benchmarks and the scenarios.

| Change | Was the old check wrong? | Verdict |
|---|---|---|
| The simulation's 2 s failover target has no allowance for a relay that only stops receiving | No | Stricter |
| The limit on removed quality also applies to `peak` | No | Stricter |
| The reclaim bound covers some controller faults | No | Stricter than at `f934aed`. But seed 41001119 is a real miss after a pause, which was excluded and not fixed. The promise now names that cause |
| The client buffer is checked from the stop position | Yes: it counted played frames | As strict for the frames that are buffered |
| The black-box check adopts a relay's clock during a drop | Yes: the protocol already had that rule | Accepted once the buffer check used the same start. The added startup has no bound; it reaches 4.1 s in the records |
| 0.8 s more for a start with too little buffered | No: nine stored records get the same verdicts without it | Rejected and removed: it moved every later deadline too |
| A failover also ends with a frame from a resumed relay | Yes | As strict: a relay that stays silent still fails at 3 s |
| A resume after a deep drop at 5 s, not 2 s | No: the behavior changed | The test is more exact, and suspended viewers wait 3 s longer |
| 10% of suspensions in a deep drop, not 5% | No: the product now suspends more, to stall fewer | Weaker. It is 7% after the review |
| More load processes for a burst of plays | The generator itself read late | As strict: the requests and deadlines are the same |
| The RPC test ends its connection with an error, since `Close` is removed | No | As strict |

## A black-box seek during an admission outage

With seed 793029, a seek met the pause of the store leader and got 503 `store_unavailable`. The client
gave up and went silent, so its stream was released as vanished, and the check reported P2 and P7. The
protocol says to retry, which the client now does. The check accepts such a reply only within the
promised 1.5 s after a controller or store failure. Any other refusal of a seek fails as before.
The independent review found the new check as strict.

The same client did not retry the `GET` that fetches a stream's records before it stops, so a takeover
gave a false P7 in 4 of 72 runs. It now retries, and 24 of 24 runs pass. The independent audit made that
change and one more, and both were reviewed: after a seek that is answered `paused`, `startup_delay_ms` is
only an upper bound, so the checks take the start from the relay's clock.

## A black-box start just before a drop

With seeds 830012, 830040 and 830076, playback was due just after a drop with under 0.25 s buffered, and
frames 2 to 4 were up to 0.1 s late. The protocol says to locate again, which the client now does if one
of its first eight frames is late. The check adopts the new clock only within 2 s of a drop, so any other
late start fails as before. In 24 runs of those seeds, two playbacks restarted and passed. One run still
failed, correctly: ten frames were buffered at the start, and frame 13 was 18 ms late.

## The proof that the black-box check of P5 can fail

The test moved the failure's latest time 4 s back. Once a failover also ended 1.2 s after that time, this
no longer made a reliable violation, and the test failed in four of five runs. The review had missed that.
The test now delays every frame that follows the failure, to 3.1 s after it.

## The soak's baseline

The growth check compared the last third with the middle one, which restarts can lower. It now uses the
higher of the first two; see [the soak](soak.md#results).

## Targets of the drop matrix

**Schedule changes.** The target of two changes for a drop was compared with every change of the run that the
viewer had not requested. In 300 simulated `two_drops` runs, two streams had a third change of this kind:

| Stream | Changes; the drops were at 16 and 17.5 s |
|---|---|
| 1 | Seek at 12.5 s, **upgrade** at 13.3 s, **downgrades** at 16.4 and 17.8 s |
| 2 | Seek at 9.3 s, **upgrade** at 10.8 s, **downgrade** at 17.9 s, seek at 18.5 s, **upgrade** at 20.1 s |

A seek on a full link starts in a lower rendition, and the upgrade completes it. Three seeks exceed that count
with no drop at all, and the planner could avoid it only by withholding quality. The target now applies to
`max_imposed_change_count`, which omits at most one upgrade for each seek, and none that follows a downgrade or a
failover. `max_schedule_change_count` is unchanged, and the matrix still prints it. In a third run, a relay
was quarantined 5 s after the drops, and its streams had up to four changes. Both counts include those.

**`spare_origins`.** It required no downgrade in the whole run. Under `peak` its origins are full, so seeks were
downgraded, even before the drop. It now requires that the drop removes no quality, and also that it moves
streams. The new `ample_origins` adds the former target, with 1,300 viewers instead of 1,500 under `peak`.

## The simulated origin's socket

It held 1 MiB at every `byte_scale`, which four relays need 2.9 s to drain after an 80% drop at 1/16. A real socket
there holds 16 KiB and its part of the shaper's queue, about 110 KiB. The size now scales, down to 128 KiB. At
the detection, the simulated queue is still twice the real one: 0.3 to 0.4 s against 0.1 to 0.2 s.

## Independent review of the changes after `5c8535b`

A model that wrote none of them read every change to the tests, benchmarks, checker, simulator and testbed, up to
`871f652`. It repeated none of the trials that they cite.

| Change | Verdict | Reason |
|---|---|---|
| `max_imposed_change_count` | Looser; accepted | An upgrade that completes a seek is no response to a drop. But the count also omits one whose seek was degraded by the drop, or followed a downgrade, as in stream 2 above. A claim of two changes for any stream needs `max_schedule_change_count` |
| `spare_origins` | Looser under `peak`; accepted | The ratio sees only changes for the drop, in its first 5 s. Under `profile`, `ample_origins` is the former case with the former target. Under `peak` it has 13% fewer viewers, so the former case is still not met. Requiring a move is stricter |
| `required_suspension_count`, `max_quality_removal_ratio` | Unchanged, as are their targets | `lasting_suspension_count` was added beside `suspended_count`. The required count uses the node's own estimate, so a low estimate raises it, and deep drops have no target for that error |
| The soak's baseline | Looser; accepted | The limit is the same for a series that only grows. A high first third can hide later growth, also on nodes that never restart. The printed medians still allow the former comparison |
| The drain of a cached stream | Looser; accepted after a correction | It first covered every partition, and a relay that is cut off from its viewers is drained too. It still relies on the client's silence timeout instead of a recorded last byte. Stalls are checked as before |
| The simulated origin's socket | Easier below `byte_scale` 1; accepted | The size is closer to the real socket's, and random seeds run at `byte_scale` 1. It changed together with the product, so [that row's gain](deep-drop-backlog.md#why-streams-stalled) is not the product's alone. The `bench` rows are |
| `tcp_min_tso_segs` in the testbed | Fair for the package, which sets it on every host | The testbed sets it on origins too, while the manual steps name only relays. No test runs with the kernel's default |
| Smaller offload packets in the testbed | Easier; favors the product on links under 262 Mb/s | No deployment gets this setting. It models a physical link, but not a software shaper. [The mean detection of an 80% drop](faster-drop-detection.md#deep-drops) was 0.57 s without it and 0.35 s with it, against 0.59 s before. Later results for deep drops on slow links depend on it |
| The simulation's reclaim bound | Stricter | It covers every former case, and now most other faults. The documented 4 s for a relay that receives nothing is not checked |
| The suspension of a young stream | As strict | The link has less room, the test supplies the queue delay, and it also requires no suspension without one |
| HTTP preconditions | As strict for writes | A read now runs its handler first, so that a redirect or an error takes precedence |
| The origin's pacing test ran a fixed number of flushes | Looser | `d0ce16b` restored the former loop |

All other changes add tests or cases.

The next soak, with seed 9101 on `79f49b8`, passes only with the new baseline. The medians of etcd 0's memory were 55.1, 47.4 and
60.5 MiB, and the former limit would have been 54.1. Two full disks had restarted that member, at 820 and 1,700 s. It
was near 62 MiB before each restart, as in two earlier soaks, so this is no evidence of a leak. But a restart could
also hide one: the soak protects node 0 only from faults that name a restart.

## Three targets restored

The review found the soak's baseline, `max_imposed_change_count` and `spare_origins` looser, so the benchmarks have their
former targets again. With them, the last soak fails the check of one restarted etcd's memory, and `both_directions` under
`peak` has a third change. `spare_origins` under `peak` is expected to miss; its last downgrade count was not kept. The
system has not been changed to meet any of the three.
