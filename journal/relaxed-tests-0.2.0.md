# Tests that became looser between 0.1.1 and 0.2.0

A promise can be "kept" by weakening its test, so every test, benchmark and check of 0.1.1 that has changed was read again:

    git diff ea8e9d9 --diff-filter=MD -- tests benchmarks src/checker src/simulation/history_check.cc \
        src/simulation/recovery_check.cc

The names of all tests were compared too, which finds those that a new file replaced. The verdicts come from reading, except
where a run is named.

No scenario file, matrix target, soak limit or bound of the history checker changed. No listed seed was removed, and no test
is newly skipped. On the `ideal` network the simulation's time limits are those of 0.1.1.

## The checker and the simulation

| Change | Verdict |
|---|---|
| The failover targets (0.5 s and 2 s) grow by six access and six backbone round trips: 0.18 s on `regional`, 0.48 s on `rural` | Justified, because a failover needs those round trips. P5's 3 s is unchanged. The 0.5 s target is therefore checked only on `ideal` |
| The admission outage may be 1.5 s plus a play's round trips: 1.76 s on `rural` | Justified. The gap in the log keeps 1.5 s |
| Seeds that draw `poor`, a quarter of them, excuse stalls and late failovers and renegotiations, and check no target | Justified by the promises. It also skips the 15 s release of a vanished viewer. Only a quarter of the seeds draw `ideal`, so an equal sweep of it needs `--network ideal` |
| A seed draws another scenario | Unavoidable with new draws, but seeds that once found a defect no longer repeat it |
| A drop counts as detected at the first `capacity_drop` change of one of the link's streams, as well as at a logged limit below the reservations | Justified for an undeclared link, which has no limit of its own. It is looser than needed for a node's link, where a change caused by another link can count. The 2 s to clear it are unchanged |
| An admission whose next record is a `rollback` is left out of the ledger | Justified: the viewer is never told of it |
| A failover, seek or resume over the shaper is a late detection (P3), not an overbooking (P1), if it fits the measurement. Overlapping faults and `poor` excuse that | Not looser than 0.1.1, which ignored every such change after a drop |
| On a relay that has lost its origins, a cached stream's failover is timed from its last byte also if the viewer connected after the failure | Justified: the relay served that viewer until the drain. An uncached stream is still timed from the failure |
| `max_estimate_error` is 0 for a link without a logged limit | The figure says nothing about undeclared links, so their drop cases do not test that target |

Stricter: overlapping faults no longer excuse an overbooked link, and buffers and shared links are checked after every change.

## Unit and integration tests

| Test of 0.1.1 | Now | Verdict |
|---|---|---|
| The five `DeferredChangeTest`s | Three `CapacityWaitListTest`s | Justified. Run unchanged, two pass. Three expect a playing stream's seek to wait, and it is now answered at once at its floor. That a waiting seek is logged within 30 ms of a stop had lost its test, and has one again. That a change is not logged before the one that releases its capacity is tested only in the planner (`PathLoadTest`), no longer through a controller |
| `ProtectedStreamRestartsPromptlyEvenIfItsBackupIsFull`, with a backup limited to 10 Mb/s | The limit is the floors plus 2 Mb/s. At the floors alone the failover is refused | An easier case, and a weaker behavior: a failover no longer overbooks its backup. P1 requires that |
| `LeadsGrowAtATenthOfTheLinkRateInTotal` | A tenth only on a nearly full link, and otherwise half of the idle capacity | Justified: the design changed, and both bounds are tested |
| `StreamAheadOfItsCacheFillReadsFromTheOrigin...`: 1.5 s of video within 2 s | The stream waits for the fill, with no time bound | Justified, because those reads had no reservation. `CacheTest` checks that the planner reserves the origin for such a stream |
| `ViewerTokenExpires`, the missing token in `PlayPolicyTest`, and the expiry in the fuzz target | `test_credentials.py` | Equivalent, except that the exact second of the expiry is no longer tested |
| `ReusesItsConnectionAndRefusesOthersPastTheLimit` | The other connection must have a request in progress | Justified: an idle one is now closed to make room |
| `test_alert_rules_use_exported_metrics` | It kills a relay first, waits for the series, reads every node, and omits the certificate's expiry | Justified. `test_credentials.py` checks that metric, and the test now covers all groups and annotations |
| `FailsIfTheFileOfAQueuedReplyIsTruncated`, `FileSourceTest` | The reply has the verified bytes; `OriginServerTest` refuses truncated ranges | Stricter |
| `DamagedFilesAreNeitherServedNorCopied` | `ReplicaRepairTest`, `test_damage.py` | Stricter: intact blocks may be served, and damaged ones must be repaired |
| Three `AuditRecorderTest`s | Seven | Stricter |
| `test_controller_faults.py` reads `/v1/log` | With `local=1` | Equivalent |
| The black-box check of reservations | A shared link is compared with the sum of the origins' links | Nothing that was checked is looser. No shared link is shaped there, so this part is a weak check |

## Later changes to checks

These verdicts are model-labelled, by a model that did not write the changes.

| Change | Verdict |
|---|---|
| `bdf5570`: a change counts as raising a link's load only if the peak of whole seconds rises, no longer that of samples. Any such change past the real capacity is an overbooking | Stricter in its kind, since overlapping faults excuse no overbooking. With both triggers computed, the former never fired alone in 4,000 seeds from 77000000. Neither sees a rise that stays below an earlier peak; P3 then still bounds the excess |
| `d3f212a`: a client that is behind its relay's clock reads only what fits, until it next sets its clock | Looser: an overflow could not be seen for the rest of such a playback. Tightened in the simulation: bytes must fit once the position reaches the relay's clock at their arrival. Those 4,000 seeds have no overflow by that rule. `bench` cannot time bytes in a socket, and stays blind for those viewers |
| `d3f212a`: five `ClientCoreTest`s expect rebuffering instead of a second locate | Justified: the protocol changed, and each asserts the exact times of its stalls and starts |
| `dc74edb`: `ADeepDropOfTheOppositeDirectionLowersOnlyTheMeasuredRate` | Stricter: its successor holds the limit for 10 s instead of 1.4 s |
| `dc74edb`: `ADropOfTheOppositeDirectionReplacesTheSecondProbe` (500 ms) became `OneProbeConfirmsASmallDrop` (800 ms, at 30 phases, with no queue) | Looser. The old input is now detected after 531 ms, and after 1,032 ms with a queue of 50 ms in both directions. Not restored: one probe gave [false drops](uneven-acknowledgements.md) in that case, so it stays a known exception to P3 |
| `dc74edb`: `ADeepDropOfTheOppositeDirectionRevokesARecentImpreciseDrop` was removed with its rule | Looser. If the reverse queue is known within 500 ms, the limit never falls. If that takes 1 s, it stayed at 9% for 10 more seconds, where the rule restored it in 200 ms. Not restored: it costs quality and no promise, until the hold-down ends |
| `4caef02`: simulated controllers hold a call through a takeover | Justified: no check changed, and the four timings equal those of `ShardRouter`, `LeaderDirectory` and `HttpClient` |
| `dd0c221`: the viewer that gets no guard margin is at 5 ms instead of 20 ms | An easier case, and a startup that is 50 ms longer at 20 ms, as documented. Tightened: the test is at the boundary, 7.5 ms, and another fixes the margin at 20 ms |
| The undeclared one-path case of the drop matrix drops to 20% instead of 40% | Stricter: the same targets, on a link that is now overcommitted |
| `5505df0`: simulated viewers must not get `switch_unresolved` | Stricter: a stock player used to end silently at it |
| `05b6538`: the recovery check restarts its 15 s if a play is queued late | Justified: a queued play has no reservation, and P6 bounds its wait. Other streams get the extra time too, but only in those seeds |
| The recovery check and the soak's sampler read streams and cache fills as two counts | Equivalent. The model that gave these verdicts wrote this change |
| `8ee1d61`: a simulated byte is acknowledged only once it has crossed every link | Justified: delivery times and checks are unchanged, and the former meter counted queued bytes |
| `96c2da5`: three `SharedLinkEstimatorTest`s of the extrapolated rate became four of the proven rate | Stricter: exact values replace lower bounds, and no test permits a rate above the carried one |
| `f3ea508`: `PausedViewersKeepTheirStreamsWhileTheyReachNoController` has random pauses too | Stricter |
| `1de8d2f`: a vanished viewer's release is timed from the admission after its last rollback | Justified: a rollback releases the reservation. The time for which the undone admission held it is not checked, but the store's timeout bounds it |
| `76ff4ee`: the race of relay connections is tested with dropped SYNs instead of a withheld TLS handshake | Justified: only TCP is raced now, and a second test requires exactly one TLS handshake |
| `2f318fb`: simulated origins pad only the relays of the peer list | Justified: real origins do so, and no check changed |
| `0643877`: the ramp and burst cases of a shared link last 150 s instead of 40 s | Stricter: they gain a target for the played fraction. It applies from 75 s; between 20 and 40 s it would be missed |
| `15e1d43`: `MovesNoStreamToUnmeasuredCapacityOnceTheFirstRoundHasFailed` aborts the first round's changes | Stricter: the same assertions after a harder history |
| `6186607`: `ALatePathAdmitsNobodyBeforeItHasALimit` closes the path at 1 s of lateness instead of 500 ms | A weaker rule, which is newer than 0.1.1. At 500 ms it refused plays on a third-full origin that lacked CPU time. Both sides of the threshold are tested |
| `test_polls_of_a_queued_stream` permits a wait of 1,000 s instead of 200 s | Justified: only the setup changed. By itself, the former also failed at `53cc327`, because it relied on an earlier test's stop |

## Changes from `0710701` to `87d6bda`

These verdicts are also model-labelled, by a model that did not write the changes, from reading alone.

| Change | Verdict |
|---|---|
| `831bb1d`: a simulated TLS handshake with 1, 2 or 3 losses waits 1, 2 or 4 timeouts instead of 1, 3 or 7 | An easier model, justified by [a measurement of Linux](failovers-and-measured-capacity.md). The SYN's backoff and all time limits are unchanged |
| Simulated set-tops connect during a seek or resume, and a seed draws `min_relays_for_floor_backups` | Justified: the first mirrors `RelayConnector`, and the draw is the last, so it changes no other |
| `TestNetwork`, `GuardMarginTest` and every simulated set-top ask for bursts | The exact startups are still asserted, as the stated plus the skipped delay, and the stated delay has new bounds. Less coverage of clients without `awaits_burst`: no `GuardMarginTest` checks the delay of their plays |
| `LinkEstimatorTest` expects a headroom of 0.2 to 2 Gb/s instead of a fifth of the link | Stricter: the bounds on idle padding and on the rate after a mass pause are ten times tighter, and a ramp and a drop just below the demand are new |
| `RestartsDespiteRandomLossButNotBehindAQueue` became `...ButNotDuringItsRecovery` | Justified: [the rule changed](last-hop-behind-a-queue.md), and the assertions are the same |
| `NoChangeRaisesTheLoadOfASaturatedLink` expects `kUnmeasured` instead of `kNoCapacity` | Equivalent: the planner still refuses the play, and the bound on the peak is unchanged |
| `FullDiskPreventsTrimsAndAnswersUntilItHasRoom` waits for its gauge | Equivalent: the value is exact, and the checks of the trim follow the wait |
| `OutlastsASuspensionOfTheDisconnectedStream` | Stricter: the same assertions, with and without a burst |
| `KeepsALimitWhileARelayIsOnlyUnreachable` sets `unreachable_since` | Equivalent. A new test covers a limit that was measured after that time |
| With `has_floor_backup`, the checker and `ReferenceLedger` require only the floor on the backup relay's links | Looser, as [the design](floor-backups.md) is. The checker trusts the logged flag, so it would accept floor backups in a region below the threshold. Its checks of stalls and of the load after a failover are unchanged |
| The checker's `BurstAccount` | New, and looser than the documented bound: it drains and bounds a backlog by the link's `limit`, where the planner uses `measured` |
| A black-box viewer with a burst starts once the burst has arrived | The former tests are unchanged, because they ask for no burst. The new one does not bound a burst's duration |
| `top_frame_p50_ms` counts queue waits and refusals; nginx gets AES-128-GCM and tuned buffers | Stricter for Wavelength |
