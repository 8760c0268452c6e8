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
