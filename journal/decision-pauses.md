# Decision pauses, and other control-plane seeds

**Problem.** In 84 of 50,000 seeds, no viewer got a decision for longer than 1.5 s plus a play's round trips. The
first guess was a slow takeover. It was wrong: the standby led after about 0.6 to 0.75 s in those traces. The rest was
a play's wait for a probe, which lasted up to 1 s at the old leader and started again at the new one.

| Option | Verdict |
|---|---|
| Count the pause from the fault | A weaker check, and the viewer waits as long |
| A faster takeover | It cannot make room for two waits of 1 s. Not built |
| The client states a play's age | Exact, but clients of 0.1.1 do not. Not built |
| Refuse after 0.6 s | In 150 fault-free seeds on `ideal`, 227 of 6,827 admissions had waited longer |
| Wait 0.6 s, then queue the play if `max_wait_s` permits (chosen) | Those plays are still admitted. Only a caller that forbids queueing is refused earlier |

Such plays have their own queue. In a link's queue they would close that link, and new plays would be refused on a
forecast of departures from a link that is not full.

A standby holds a call through a takeover, so it knows a lower bound of its age. Counting the 0.6 s from that age
gave 0 failures in 102,000 seeds and 1 in the next 51,000. But three integration tests failed: a play on an idle cluster
was queued, because the new leader had not probed yet. A held play may therefore wait until it is 1 s old, and the
next sweep had 3 failures. They were not traced; an age stated by the client would allow both.

The simulated controller had closed a held call's connection, unlike the driver, and now does what the driver does.

A lost SYN costs 1 s, and hedging does not help if the other controller has failed. Calls now race a second TCP
handshake after 0.25 s. Only the winner starts TLS, so a controller that lacks CPU time gets no more handshakes.
These changes were measured only together.

## Other defects

| Symptom | Cause | Change |
|---|---|---|
| A stream remained forever | A forwarded call older than 3.5 s restarted its stream's logged silence at each execution. On a slow store the silence was logged again before the call ran | A call counts once, on arrival |
| A reclaim after 18 s | A delayed attempt of a play arrived after the stop | A numbered stop refuses that play for 9 s |
| A reclaim after 15.9 s, seen in 0.1.1 | TCP delivered an abandoned forwarded call when a partition healed | A failed request's connection is reset. The seeds no longer reproduce, so this follows from reading |
| A late queue reply | A new leader could not confirm an inherited dequeue, and retried the poll for 2.5 s | It answers `queue_timeout` before the stated wait ends |
| A region admitted nobody for 60 s | Each cache fill that waited for other fills closed a link that had no viewer | A fill closes a link only if viewers hold as much as it needs. `plan scenarios/premiere.toml` carries the same 11,775 viewers |
| A frame of two renditions | A viewer connected and left while a switch at offset 0 was pending. A suspension then cleared the unresolved switch | A change without a switch keeps it. Keeping it through every change, the first attempt, lost a stream in 5 seeds of a sweep |
| Failovers waited 0.3 to 0.4 s for capacity | The relay died during a path probe, whose missing bytes looked like a drop | Such a probe is discarded. The number of missed targets did not fall: 13 in 51,000 seeds before and after, with another change to the probes between them |

## What remains

Of the missed failover targets that were traced, some lose one or two packets of a handshake, which the target has no
room for. In others the change waits for capacity to be measured, or the first frame takes 0.3 s or more.

A stream's record held two splice lists, and a viewer that stayed disconnected through two switches could hold bytes of a
third. [Later seeds showed that](simulation-findings.md#unresolved-switches).

Seed 77026939 paused decisions for 1.62 s. A new leader retried an inherited admission for 1 s, although the play had already
waited through the takeover. That wait now counts towards the 1 s.
