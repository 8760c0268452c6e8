# Moving fractions of an origin link between shards

## Problem

Each shard plans alone, so it may reserve only its fraction of each origin link. Fixed equal
fractions strand capacity as soon as one region draws more than its part of the requests.

## Options

These were compared on paper; only the last was built.

| Option | Cost |
|---|---|
| One etcd transaction across both logs | Couples the two leaders' sequence numbers: a transfer conflicts with every concurrent batch of either. |
| Leader-to-leader messages with transfer IDs | A second connection mesh that must follow takeovers, and a set of credited IDs that must be pruned. |
| Running totals, exchanged through the origin | Chosen. |

Every leader already has a session with every origin, and a link matters only while its origin is
up, so the origin passes each shard's notice to the others and stores nothing durably. A running
total for each pair of shards replaces transfer IDs: the receiver credits the difference, which is
idempotent and needs no clean-up.

## A wrong start

The first version gave each shard `1 / shard_count` when it first saw an origin. Adding a shard to a
running cluster would then make the fractions sum to more than 1, because the old shards keep what
their logs say. Now shard 0 starts with the whole link and every other fraction comes from a
transfer.

## What sharding costs

`wavelength simulate scenarios/sharded_origins.toml --seed 1 --json` saturates three origin links,
with 40% of the requests in one of four regions, at `byte_scale` 1/16. Each cell is one run's fewest
viewers playing in the window. The limit is a loss of 3%.

| Origin link | One shard | Four shards | Loss |
|---|---|---|---|
| 10 Gb/s | 8,210 | 8,130 | 1.0% |
| 1 Gb/s, with a tenth of the requests | 803 | 791 | 1.5% |
