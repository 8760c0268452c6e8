# One definition of a problem, on the controller

## Problem

Release 0.1.1 had three definitions of a problem: `DiagnoseResource` in the `status` command,
`showProblems` in the console, and the expressions of the alert rules. All three saw only the present
reservations and a node's state. Using the product as an operator showed the result:

| Situation | Shown |
|---|---|
| Full origins refuse plays | 65%, with relays ranked first |
| A link loses 40 to 98% | Nothing, because replanning had cleared the overcommitment |
| A relay dies and 36 viewers fail over | "affects 0 viewers", because none was left on it |
| Two shards | An origin's use, a cap's rate and the forecast's time axis were doubled |
| A takeover | Past use of 0, and every node unreachable |

## Decisions

**Where the rules run.** Each shard's controller builds one typed `ShardReport`, and `ListProblems`
derives the problems from it. JSON and metrics are two renderings of that; `status`, the console and
the alerts only display. Running the rules on the merged JSON was the alternative. It would have left
the metrics without them, because a scrape must not depend on other shards. Only the demand fraction
and a region's bottleneck are computed after the merge, since they need all shares of an origin.

**The merge.** It summed every integer. A comment said that a cap was "not an integer" to escape that,
but the JSON writer prints 500000000.0 without a fraction, and the reader then gets an integer. The
same happened to the forecast's interval. The merge now sums by field name, and each shard reports
its share of an origin's use. It stays untyped, because during an upgrade a shard answers with the
fields of another release.

**Affected viewers.** A count of the streams on a resource is 0 just when the system has worked. So
each forced change names its resource in the log, and both controllers keep the set of streams by
resource for as long as that resource has a problem. Taking the stream count from the last healthy
sample needs no log field, but is up to 2 s old, and for a drop it counts streams that did not change.

**Surviving a takeover.** These were compared on paper; only the last was built.

| Option | Cost |
|---|---|
| Nodes report their use to standbys too | Twice the messages, and a restarted controller still has no past |
| Log the samples | 1,000 resources every 2 s through etcd and into 30 days of archive |
| Rebuild counts from the audit archive at startup | Minutes of reading at peak rates, and the use is not in it |
| The standby copies from its peer | Chosen. One request every 500 ms. Lost if all controllers of a shard stop at once |

Samples are keyed by time, so copying them is idempotent. Counts are not: taking the maximum of two
counts while both sides keep counting counts a batch twice. A controller therefore adopts its peer's
summary as a whole, with the sequence number up to which it is complete, and skips those batches.

**Nodes during a takeover.** Only a leader sends commands, so a standby had no opinion and showed
"unreachable". But nodes connect to every controller, and an open connection is good evidence for the
second that a takeover lasts. It is wrong for a hung node while the shard has no leader.
