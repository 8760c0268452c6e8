# An idle cluster queued a play

- **Finder:** CI, on a host with CPU steal: `test_any_controller_serves_every_shard` got 202 with a forecast of 0 s, 2 ms after the decision.
- **Reproduction:** plays on just-started clusters whose processes get SIGSTOP for up to 0.35 to 0.7 s at a time, together or each by itself. Ten busy loops on two cores did not reproduce it.
  The answers were one 202 and one 503 `no_backup` in 24 plays. CI's own cause is inferred, because it kept no log.
- **Causes and fixes:**

| Cause | Fix |
|---|---|
| A shard required its demand as a fraction of `measured`. After a pause, including that in which `up` copies the disks, any shard with a stream required the whole link, and an idle shard gave up its share | The denominator is at least the next proof: all shards' demand plus their base spares |
| A play that could be queued never waited for the other shards' spare | It waits as a play that cannot be queued does |
| A waiter that lacked only a proof closed the link in all other shards for 1.5 s | A shard announces its waiters only if they exceed half of its share |
| A pause of the leader counted towards the 0.6 s for which a play waits for a proof | The wait restarts after a pause of 100 ms or more, up to 2.5 s in all |
| A play whose only possible backup was unreachable for a moment was refused at once | It waits as for an unreachable primary |
| `up` and `bench` did not wait for the shared links | They wait for a measured share of each |

- **What remains:** a node that stops for over 0.6 s while the leader runs still gets a play queued, because P1 forbids an older proof.
- **Tests:** `AnIdleShardKeepsItsShareWhileAPauseHasLoweredTheMeasuredRate`, `APlayThatMayWaitIsNotQueuedWhileAnotherShardHasTheSpare`, `UpgradeThatAwaitsOnlyAProofRequestsNoOrigin`,
  `TheWaitOfAPlayRestartsAfterAPauseOfTheLeader` and `APlayWaitsForItsOnlyPossibleBackupRelay`.
- **A second defect:** the first fix changed the history of `EveryViewerResumesIfTheLinkCarriesAllFloors`, which then failed. It also failed with 2 of 24 other seeds before. A shard kept the share of its spare from
  another shard's suspended viewers, who may use a spare. It now gives that up, and 1 of 48 seeds leaves viewers suspended.
