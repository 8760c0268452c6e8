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
