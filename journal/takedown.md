# Takedown

## Problem

In 0.1.1, `ingest --remove` only hid a title. Its viewers could still seek for a day, its pin kept a
copy on every relay, and no request of an operator ended a stream.

## Options

| Option | Result |
|---|---|
| Make removal end the streams | Rejected. Letting viewers finish is released behavior, and right for an expired licence at midnight |
| A flag in the title record | It would survive `restore`. But generated titles have no record, and each controller polls the records on its own, so the command could not know when the streams had ended |
| A setting in each shard's log (chosen) | It is ordered with the admissions, so no play slips between the takedown and the sweep. Snapshots, takeovers, `status` and `--undo` already handle settings. It is lost with the store, so the runbook says to remove the title too |

## The sweep

The leader has no index from titles to streams. One would cost every admission an update for a command
that is rare, so the leader scans instead: 2,000 streams at each 15 ms timer, which computes to 1.5 s
for 200,000 streams. Measured once on loopback, on a busy machine, the request took 31 ms for one stream and
50 ms for 3,000 admitted streams without connections. A stream with a pending change is checked again after that change. The reply waits
for the last end to be durable. A new leader scans once if any takedown is in force, which needs no
record of how far its predecessor got.

Ending the cache fills was not enough: the cache policy still counted the title as popular and would
have started new ones for 10 s. It now discards the title's demand. It also reports a fill up to 200 ms
after starting it, so each reported fill is checked too.

## A relay that reaches no controller

It continued to serve a taken-down title to its end, from the origins.

| Option | Result |
|---|---|
| A lease, after which a relay without a controller stops | Rejected. A playing stream must not depend on a controller |
| Origins read the flag in the title record | Generated titles have no record, and an `--undo` would reach origins up to 750 ms after the next admission |
| The leader sends origins the taken-down titles, with the revoked nodes (chosen) | Origins refuse the reads. What the relay holds cannot be recalled |
| Reads name their stream | Not built. It changes the read protocol, and would not stop a stream that a cached copy serves |

## The viewer's reason

An ended stream answered `unknown_stream`, on which the viewer page starts a new stream. So each shard
keeps the cause of the streams that takedowns ended in the last hour. Replay builds that table from the
stream records, and a snapshot repeats it as records of ended streams, which 0.1.1 ignores.

## Events that any controller observes

Publications and refused tokens happen on standbys too, and before a request has a shard. The
controller queues them and posts them to its own shard's leader. Anyone can send bad tokens, so each
controller logs at most 50 distinct refusals in 10 s and one sum for the rest. At about 100 bytes each,
a permanent flood then adds about 45 MB a day for each controller.
