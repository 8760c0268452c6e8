# Viewers released while the controller was the slow party

## Problem

In the overloaded tenfold run, 22 calls named a confirmed stream that no controller had
(large-takeover.md). Either the takeover had lost log records, or the streams had been released.

## Reproduction

One shard, 3,000 titles, 20,000 plays a second offered, the leader killed at 22 s, and the load
generator cut from 8,000 connections to 1,200. A temporary log line described each vanished stream.

92 streams vanished, and exactly 92 redirects got `unknown_stream`. The first 20, which were read,
had one history: admitted by the old leader, answered by the new one 0.07 s after its start, never
reported by a relay, and released at 9.07 s. So the log had lost nothing. Two things had combined:

- The old leader died before it sent the commit, and an emulated relay connects a viewer only after a
  commit.
- The viewer's redirect, which would have got a new plan, waited 26 s for a connection of the load
  generator, behind new plays. For the controller the viewer was silent.

The generator now serves admitted viewers first, and an emulated relay reports its uncommitted plans.

## The same fault in the controller

Reading the vanish rule for this showed three ways in which a controller counted its own slowness as
a viewer's silence. None caused the 92, and each now restarts the vanish timeouts.

| Cause | Test |
|---|---|
| The leader does not run for 9 s and no standby takes over. Its timers ran before it had read the waiting heartbeats | `SlowLeaderTest`, which failed before |
| A call about a stream is shed, by the core's queue or by its table of open calls | `CoreQueueTest` for the queue |
| A call or a node's report waits in the core's queue for over a second | `CoreQueueTest` |

A shed play restarts nothing. Otherwise a lasting overload would never release a vanished viewer.

## Vanish timeouts across a takeover

A takeover restarted every timeout, so a reclaim took up to 23 s against a target of 15 s. The first two
options were rejected on paper.

| Option | Drawback |
|---|---|
| A shorter timeout after a takeover | Releases a live client that calls every 9 s |
| Log every heartbeat | A record every 3 s for each paused viewer |
| Log the start of a silence once a live client would have called, and its end | The call that ends a logged silence waits for one more commit |

The first version kept silences out of snapshots. A standby that rebuilt its state from a snapshot then
forgot them, and 16 of 3,000 seeds took 16.5 to 22.2 s. With the silence in each stream record, none did.

The simulation now applies the 15 s to runs in which only controllers fail. In 3,000 further seeds with
single faults, four took 17 to 23 s. In each the leader was cut off from the relays, so it could not
learn of the disconnection. That exception was already documented, and the check omits such runs.

## Evidence with an age

Three reclaims still missed 15 s, and had one cause: the controller dated each sign of a viewer by when it
learned of it. Each sign now carries an age, which one machine measures on its own monotonic clock.

| Case | Before | The timeout now counts from |
|---|---|---|
| A paused controller forwards an 11 s old call (seed 41001119, single faults) | 19.9 s | When the forwarder's kernel received the call, by `TCP_INFO` |
| The viewer's relay fails, and is declared down 4 s later | 16.3 s in both soaks | When the relay stopped answering |
| A relay reports a disconnection after a pause or a partition | Up to 9 s after the report | The time that the report states |

Ignoring calls with an old sequence number was rejected on paper. Stock players have none, and a live
client repeats one number for up to two minutes.

With the 15 s check applied to every single fault, 11 of 2,500 seeds then failed. In 9 of the 10 that were
traced, the viewer had disconnected long before, and the release waited only because its relay had just become unreachable. A
stock player can reconnect with its token, so that wait is necessary for it. A set-top client locates
first, so it is now released. In the tenth, a paused controller forwarded a hedged play after its stream had
ended, which admitted it again; so old a play is now refused. After both changes 2 of 6,000 seeds failed, each with
the leader cut off from all relays for over 12 s. A controller cannot know of a disconnection then.

In 40,000 further seeds, five reclaims took 15.9 to 18.4 s. In three, a relay read a closed connection after its own
pause; it now backdates that too. One was a play that had waited just under the first limit of 9 s, which is now 5 s.
Seed 93013677 remains: a forwarded call spent 7 s in a partition between the controllers, which neither can measure.

## A viewer that reaches no controller

In seed 84027744 the only running controller was cut off from viewers for 14.7 s, and released a viewer in
a seek. On its own, a controller cannot tell that from a viewer that has vanished.

| Option | Verdict |
|---|---|
| Suspend the timeouts while no call at all arrives | A quiet shard, or one whose viewers all vanish, would release nothing. Not built |
| Keep the media connection until a seek is answered | Does not cover paused viewers. Not built |
| Send heartbeats through the last relay (chosen) | Costs nothing while any controller answers |

The relay accepts an expired token for this, because a token lasts 5 minutes and a connection for hours.
