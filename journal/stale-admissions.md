# Admissions that outlive their capacity check

**Problem.** With the stores paused for 12 s and a full origin link dropped by 40% meanwhile, the waiting plays
were confirmed, with 111 Mb/s reserved on an 86 Mb/s link. A play was checked when its nodes acknowledged it, and its
record then waited in the log's queue. Its call failed after 1.2 s, but the client's retry found an admitted stream.

A check can go stale in four places:

| Where the decision waits | Remedy |
|---|---|
| Behind the pending append | No record is written until the batch is about to be sealed. Every kind of change is checked then, and dropped if it is over 2 s old |
| In the pending append | An admission is checked again when it is durable, and undone by a `rollback` record if it fails |
| In a paused leader, whose capacity reports are unread | Both checks need an acknowledgement of a recent command from the relay and the origin |
| In the log of a leader that died | The new leader confirms it only if a relay has it, or if it still fits |

## Options

| Option | Verdict |
|---|---|
| Abort the queued changes when the log stalls | Misses outages under 1.2 s, and the append in flight |
| Confirm, and let the renegotiation clear the link | Downgrades admitted viewers for one who should have been refused |
| Check at the seal and at the commit (chosen) | The record would wait for the batch anyway, so it adds no round trip |

A seek, failover or upgrade in the pending append is not undone. Later records of the same batch may use what it
released, and its viewer already holds a reservation; the renegotiation treats it like any stream of that link.

A new leader cannot know whether its predecessor's reply got out, so it withholds its own and does not end the
stream. Ending it could break P2. If nobody plays, the vanish timeout releases it.

## The log's queue

During an outage calls are refused and maintenance stops, so the only unbounded input was capacity reports. They are
now written at the seal too, one record for each node. A store that is slow but never stalls can still fall behind; past 64
queued batches of 512 KiB the log counts as stalled. `stale_admission_test.cc` has the cases.
