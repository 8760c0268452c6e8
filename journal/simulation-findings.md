# The simulation, and what it found

## Design

Real runs cover a few fault timings a minute, and cannot be repeated. The cores take time as an
argument, so the simulation needs only drivers for them.

- **Media is byte ranges**, but the relay's pool is tracked extent by extent. Trusting the relay's own
  statement of what it sends would not test its buffer handling.
- **The checker is the one that `bench` uses**, so its mistakes show up here first. Three did.
- **Three fault profiles.** With overlapping faults no time bound can be required, so alone they would
  miss every stall. Single faults find stalls; overlapping ones find wrong bytes and crashes.

A seed cost 0.09 core-seconds with up to 60 viewers, and 0.11 with up to 100. The profile is flat: the event heap takes 14% and
no other function more than 4%. It was not optimized.

## Its own blind spots

The first version passed 300 of 300 single-fault seeds too easily. Counting the causes in the logs of 40
seeds showed no capacity renegotiation at all, because the links were never full. The load now fills one
class of links. Also, every viewer used the client library, which states its exact position. The only
wrong bytes came after stock players were added.

The network model first let a sender continue without acknowledgements until its send buffer was full,
which gave failovers of 3.8 s across a one-way partition that TCP would not give.

## Faults in the product

| Symptom | Frequency | Cause and fix |
|---|---|---|
| Backup spare remained on an origin after the last viewer | 11% of seeds | The amount depended on the time at which it was computed, so its removal did not cancel its addition. |
| A stock player got a wrong frame | 3 of 700 overlapping | A resume believed a relay that had no connection and reported offset 0, and changed the rendition of bytes that the player had. Such a report is now ignored. |
| The controller aborted | 1 of about 700 overlapping | One batch evicted a cache fill and then replanned it. |
| An admission's backup did not fit | 4 of 300 overlapping | After a capacity change, only the primary path was checked again. |
| The same, without a capacity change | 1 of 700 single; 3 of 2,000 overlapping | Changes reach the log in another order than they are planned. Freed backup load is now held, and an admission that a failover overtakes is checked again. |
| A cache fill exceeded the measured rate or the spare | 3 of about 16,000 | Seeks and resumes, which need to fit only the limit, overtook it. A fill is now always checked again. |
| A stall of 8 s after an origin failure | 1 of 700 single | The reconnect had to leave spare for another failure, so it fell to the floor rate. It now has a failover's priority. |
| A stall after an origin failure | 1 of 1,500 single | The viewer changed relays, and its new plan kept the unreachable origin and dropped the backup. |
| A refused reconnect after an origin failure | 1 of 3,000 single | The viewer named its healthy relay as failed, and no backup was usable. It may now return. |
| A startup of 20 s, and a 75 Mb/s burst | Seen in traces; the burst in 1 of 15,000 | With a switch ahead, the join's lower bound began 20 s before playout. |
| A stall on a title's last frames | 3 of 2,000 fault-free | A switch left 0.3 s of guard time, and relays write every 0.48 s. |
| A needless failover | 1 of 1,200 single | An upgrade during a long startup gave a schedule that was idle for 11 s. |
| A stall right after a resume | 1 of 200 single | The client adopted a clock from a response that took 1 s. |

## Unresolved switches

Eight of 50,000 seeds from 77000000 lost a stream with `switch_unresolved`. A locate call lowered the rendition from 1 to
2, and the viewer connected. A capacity drop then used a report from before that connection, and lowered it to 3. The
record had room for one history beside the plan's, so it named 1 and 3.

| Option | Result |
|---|---|
| Keep the history before the last change | The earlier design. A viewer with bytes of rendition 1 got a frame of two renditions |
| Keep the history before the first change | These eight seeds |
| Make no second switch until the first is resolved | Not built. A drop could only suspend a viewer that has yet to connect, instead of lengthening its startup |
| Keep every history | Chosen. All eight seeds pass |

Only a connection on the current plan, or the client's newest call, removes histories. The list stays short, because the
only switch of a disconnected stream is to the lowest rendition. Reading the code showed one more fault: a relay that had
missed a seek and had no viewer supplied the splices of the next suspension, which restored the former playback.

Two histories can in principle end in the same rendition at the client's offset. No seed has shown that. The client library
then seeks, as the viewer page does, and the simulation reports it.

Simulated stock players ended silently at any refusal. Counting those in 1,500 seeds found three with `switch_unresolved`, all
with overlapping faults: the relay had restarted before a leader logged its report. A player that knows only its offset
leaves nothing to decide by, so that remains.

With that check, one of the next 10,000 seeds lost a stock player to a single fault. Its own locate call had made the switch,
and its relay was cut off before it reported the connection. The former history was kept only in case the call was a late
duplicate. Offsets grow within a playback, so they serve as sequence numbers: the first call at an offset is no duplicate.
A new leader does not know the answered offsets, and keeps the history. A generation in the playback cookie would survive a
takeover, but `media_url` has no cookie.

Seed 84004722 on `bec5e76` then gave a stock player a frame of two renditions. A paused standby forwarded two old attempts of its locate
call. The first made a switch and kept both histories. The second named an offset before that switch, and so resolved it, although the player had
read past it. A call without a number now resolves a switch only if it is the first at its offset. That player gets a 409.

Seed 99112416 ended a stock player in the same way after a single fault: the old call looked like a seek back. The leader now refuses an unnumbered
locate call that has waited for over 1 s, if the viewer is connected. The driver repeats it without the delay if its client still waits.

## Late stalls and slow recoveries

These are the other stalls and failed recoveries of those 50,000 seeds.

| Seeds | Cause | Fix |
|---|---|---|
| 77003682: a stall 6.6 s after a relay's failure | A forced restart delayed the plan by 0.32 s. The client held 0.82 s and kept playing, 0.53 s ahead of a plan with 0.5 s of guard time | A restart's guard time includes the client's video. Stopping every such client would add stalls to failovers that have none |
| 77004709: a stall of 3.6 s after an origin's failure | A probe suspected the surviving uplink for 0.37 s. A reconnection in that time fitted only at the floor, with a startup of 3.2 s | It waits for the probe |
| 77024573, 77044744: suspended for 15 s after a repair | The hold-down of a flapping link, 12 s, followed a wait of up to 4 s for a probe | A deep drop has the short hold-down |
| 77004052, 77022447: the same | A long probe carried too little without finding a backlog, and the next came 4 s later | After a deep drop it comes 1 s later |
| 77022950: a stream remained | A fault of the check. A standby held the play of a viewer who had left, so it was queued after the check had found the queue empty | The check waits for that queue too |

A later seed, 78506109, released a vanished viewer after 15.5 s. Its media request had waited for 7.3 s in the socket of a paused
relay, which then took it as a sign that the viewer was alive. The relay now subtracts the socket's receive idle time.

A scripted partition between viewers and controllers showed one more lost stream. A viewer that was admitted just before
it never got a redirect, so it had no relay for its heartbeats. The admission now carries `heartbeat_url`. Its token has
generation 0 and gives no media, so a locate call remains the only way to a plan's bytes.

Six sweeps of 10,000 new seeds, from 78300000 to 78800000, followed on successive commits. None had a wrong frame or a lost
set-top stream. These failures are not fixed:

| Seed | At commit | Failure |
|---|---|---|
| 78704575 | `bec5e76` | A stall of 3.1 s. Traced at `e093522`: path probes took an isolated relay for a drop of a shared link from 92 to 51 Mb/s, and the failovers waited for capacity |
| 78801232 | `bec5e76` | A suspended viewer resumed 15 s after the last repair. A shared link's limit began to rise only after 9 s, 5 s after its origin's |
| 78802122 | `bec5e76` | A stream was suspended for an implicit link while a shard's leader was isolated and no link had dropped |
| 78805220, 78805573 | `bec5e76` | Decisions paused for 1.66 s; reservations exceeded a measurement for 9.3 s. Not traced |

## The remaining seeds

50,000 seeds from 99100000 on `29d4c0e` had 12 failures; 50,000 from 77000000 had 66 on `53cc327`. These two were traced first, and [fixed](shared-link-measurement.md) [later](slow-origins.md).

| Seed | Cause | First idea |
|---|---|---|
| 99118217 | One of three relays was isolated. Before the leader knew, a long probe filled the other two, and their 38 Mb/s looked like 64% of the region's ingress. So the uplink got that limit, and one failover waited 1.8 s for capacity | Undo a limit that was measured after the last answer of a relay that then fails |
| 99102165 | An origin lacked CPU time. Its own probes lowered `measured` after 0.46 s, but only late delivery lowers its limit, here after 3.2 s | Shed on `measured` where the origin's path reports also show a backlog |

50,000 seeds from 421000000 on `8063f7e` had 7 failures. In 421005847, every node was paused for 2.5 s while a relay's link dropped. The leader then moved a paused
stream's floor to that relay, because a change of a paused stream counted as one that only releases capacity. Such a move now needs the relay's answer (`b2024b1`).
[Another seed](start-bursts.md#later-findings) is fixed too, and five were not traced. In seed 13104880 on `a30837c`, a quarantine drained a viewer 2.3 s after a partition had healed;
the viewer did not stall, but the checker counted a failover of 3.6 s.

A property test also failed once: with `limits_prefetch` and a long startup, a schedule began with a negative rate. The limit's lead counted
from the playout time, but applied from the start of the delay. 200,000 further cases pass.

## Biased sweeps

Failures of 1 in 10,000 cost an hour of CPU time each. A temporary patch drew only the faults of one kind, shortened the runs and tightened the
bounds, which gave about one failure in 500 to 1,000 seeds. [Slow failovers](failovers-and-measured-capacity.md) have their own entry.

| Symptom | Cause | Change |
|---|---|---|
| 99101438, 99146162: a viewer was suspended 15 s after the last repair | A new leader waited 4 s before it remeasured a shared link, and probes 1.3 s apart stretched the hold-down to 5.3 s | The first probe comes after 1 s, and one at the end of the hold-down |
| 99140972: the same | Two shards had limits of 57 and 8.5 Mb/s for one link, and the first ordered the probes | A short probe that proves 15% more than the limit counts as a remeasurement |
| The same | A limit of 2 Mb/s admitted nobody, so the link had no demand and was remeasured once a minute | A limit matters if it leaves under 10 Mb/s |
| The same | Streams that a restarted relay had lost could not be suspended. They kept the link overcommitted, and each round closed it for 5 s more | Their estimated position replaces the relay's report (`38bbcb7`) |
| An admission exceeded an origin's backup capacity by 4%, in 1 of 6,000 seeds | With a slow store, it preceded in its batch a pause that had released backup load | Pauses and stops come first (`a894e95`) |
| P3: a downlink's drop took up to 1.4 s to detect, in 4 of 3,000 seeds with two regions | Padding filled the other region's relays, so the uplink was blamed first | Such a region is ignored: 2 of 3,000 (`37b0a99`) |
| | The origins' own probes filled their links, which explained every queue | Only the queue that all of an origin's paths share: 0 of 3,000 (`bca07c6`) |

## Faults in the checker

It treated a cache fill as a claim on relay egress, and the resume or seek of a suspended stream as a
new admission. It also took a pause for the start of a failover, because the client reported the pause
before the disconnection.

## Failover targets

The targets of 0.5 s and 2 s were first checked as failures. Between 0.1% and 0.7% of single-fault seeds
missed them, depending on the version, mostly by under 0.3 s. The kills that were examined were waiting
for one large frame, which a relay may send only at the reserved rate. The promise of 3 s is still a
failure. A missed target is counted and printed. [A review](relaxed-tests.md) found another cause. That
review also covers one seed of 20,000 in which an admission exceeded the backup spare by 0.5%.
