# Relaxed tests and checks of 0.4.0

A model tester that had written none of them reviewed the changes since `c4e11fbd` to the checkers, the simulation and existing tests. A check may be relaxed only if it was wrong, and its replacement must be as strict.

## Weaker without a valid reason, and restored

| Change | What it hid | Now |
|---|---|---|
| Even seeds of `--faults correlated` overlapped | Half of `GroupFailureTest` no longer checked suspensions, late failovers or late queue replies | All seeds are strict, and the 12 of the test pass. Of seeds 1 to 100, seed 66 has a failover of 3.07 s. Overlap is `--faults overlapping-groups`, with its own test |
| A quarter of the default seeds mix set-top viewers and segment players | The failover target of segment players, over 1 s longer, applied to all viewers | Each kind has its own target |
| A seek to the segment after the next excused waits of its distance | Up to 34 s of stalls of any cause until the next seek, even if the player reveals its position | For such a player the excuse ends after 8 s, as for a skip |
| `FiveShardsQueueNoPlayOnOriginsThatFillWithinSeconds` became a plain test, but with 4 seeds instead of up to 20 | Nothing, but seed 1 then failed | 20 seeds, and [a fix in the product](five-shards.md#shares-in-transit) |

That scenario ends close to the real capacity: with one shard and no steal, seed 3 queues a play at 5.96 s of 6. So a later failure can be a full origin, which one shard shows.

## Valid

| Change | Reason |
|---|---|
| The sum of shares allows for the clock offset | The offset is 0 in the simulation and in `bench`. Only `check --max-clock-offset-ms` sets it, and a longer excess still fails. That it explains the 137 violations at the full size is inferred |
| `window_checker` counts what a window fetched in an outage | It adds only the reserved floor times the time that the ledger omits, and only for readers planned after it. The bound of the buffer is not extended |
| Windows have sizes over time; an uncached backup is no reader | The checker sums the sizes by sample, and charges that backup to the origin and the links instead. `window_test` is stricter: discarded bytes do not return |
| Shared links work in series | The parallel model acknowledged more than a link's rate, which no network does. The product's bound and the checker are unchanged. It cannot show that real backlogs behave so |
| `surviving_capacity.cc` | It judges stalls that were all excused before. Its bounds were widened until the seeds passed, and it errs towards a shortage, so it finds only gross cases. It exempts segment players |
| Overlapping faults with slow access links excuse every stall | As all overlapping faults did before. It covers a tenth of the default seeds, also outside the slow periods |
| The check for healthy access links skips `poor`, and a drop of a relay's egress among overlapping faults | The check is new. In that drop the product does blame viewers' links |
| A stock player blocks once for each write, not for each piece | The same probability as before writes were split |
| A disk is checked as a link; the origin's capacity is the lesser of both | Stricter |
| `test_credential_upgrade.py` and `store_cluster.py` set `check_store_roles = false` | The default is now true, and the changelog tells operators of 0.1.1's files to do that or to run `init`. The final assertions are the same. Such a file no longer starts unedited |
| `SlowAccessTest` permits 2 stalls | The former bound was under a quarter of 10. Its new HLS case failed with 3, and passes with [a fix in the product](slow-access-links.md#what-failed). Seeds 2, 4 and 5 still exceed 2 |
| `slow_disk_test` ramps for 14 s; `test_slow_access.py` omits the cause | Both tests are new. The second now requires that the player decodes the whole title |
| `test_hls.py` expects `paused` for `parked`; `segments_test` 8 s for 7 s; `access_monitor_test`, `client_relay_call_test` | They follow changed behavior, with bounds on both sides as before |
| `test_cmaf.py` has 3.95 s of audio for 3.8 s | The test is new, and passes with either |
| `test_hls.py` bounds the failover only for hls.js, and seeks Shaka Player to a segment's start | The case of hls.js is unchanged, and the others are new |

## Weaker, documented, and left

| Change | Cost |
|---|---|
| A segment player's waits after a skip count as seeks | A viewer sees them as stalls. Without a position signal, or in the first 6 s, the excuse has no end, and no figure counts its use. So `stall_count` 0 says less for these players |
| The failure of a player's first redirecting relay excuses a stall for 3 s | It applies even after the player has left that relay |
| A paused segment player counts as released | One that has left keeps its floor for `segment_pause_timeout`; the recovery check still requires its end |
| Half of the default seeds have segment players, and in a quarter most drops are a disk's | The same 500 seeds test about a third fewer set-top viewers, and a fifth fewer drops of links |

## The changes since `f0165d40`

A second model tester, which had written none of them either, reviewed these.

| Change | Verdict |
|---|---|
| The simulation's P7 check allowed for a slow access link | **Weaker, and corrected.** The longest backlog of any viewer's link, up to 8.7 s, extended the 3 s for every viewer and the whole run. A simulated segment player now records the time since its request, as a set-top viewer does, and the allowance is gone. Seeds 1330, 7100156 and 7104355 pass |
| [The P7 relay check counts from the media request](bugs/checker-dates-connection-by-first-frame.md) | Valid. A viewer knows only that the relay accepted between its request and the first frame. The check no longer finds a relay that holds a timely request and serves it after its replacement, which the viewer cannot tell from a late network |
| [An admission without bytes need not find a buffer's spare](bugs/empty-buffer-claims.md) | Valid. It adds nothing to that sum, an excess of the buffer's size is still reported, and a window always has `relay_buffer_bytes`. Such admissions did reveal, by chance, that an earlier change had taken the spare. Which change did so in that run is still unknown |
| A shard leaves the sums past the end of its log (`92ee9833`) | Valid. No shard leaves before the run's end, so the simulation's check is unchanged. Later sums are lower bounds, and `shard_sum_end_s` states from when |
| Simulated path padding stops at a backlog of 150 ms | Valid. Real padding beyond a shaper's queue waits in its own socket, and the model already bounded a node's own padding at 50 ms. No check changed. The two seeds that it repaired do not show that the product's change was needed |
| `ReadsCoverAtMostHalfASecondOfAStreamOnASlowPath` delays replies by 110 ms | Valid. Its path had answered at once, so it was not slow, and both bounds are unchanged. Such a path now gets larger reads; the new test checks their size only from 4 s after the path has slowed |
| `StallsAtTheMissedDeadlineAndAdoptsANewClock` became three tests | Valid. The protocol changed: a stalled client keeps its connection. The stall's time, count and duration are still exact. Its report may come 10 s later, instead of at once |
| `AFailoverWaitsForTheQueueOfARelayThatItHasReached` expects 2.3 s for 1.3 s; `DistantClientHedgesAFailoverOnlyAfterItsHandshakes` reaches no relay | Both are still exact, and follow the documented hedges. **The product is slower here:** if two relays complete their handshakes and answer nothing, a controller is called 1 s later, which leaves 0.7 s of P5's 3 s |
| `test_cmaf.py`, `test_relay_calls.py`, `call_forwarder_test`, `viewer_connection_test`, `play_backlog_test`, the token bucket of `capacity_estimator_test` | The former assertions remain, with new ones or new signatures. The bucket's default size of 0 is the former model |
