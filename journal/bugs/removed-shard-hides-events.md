# Queries silently omitted the events of a removed shard

**Finder.** The model tester of the operator's procedures.

**Symptom.** After "Remove a shard", `events` returned none of its events, and no warning.

**Cause.** A query asks only the configured shards, and a shard's archive is only on its own controllers.

**Fix.** Each controller follows the logs that the store has beyond its configuration. A query lists such a shard in
`unreachable_shards` if its last batch is within the retention and the period of the query. The procedure keeps the data directories of
the shard's controllers, and "Query a removed shard" starts one of them again without regions, after which queries return its events.
That needs no code. The store cannot supply them, since it has only the untrimmed end of the log, and a handover of up to 16 GiB to another
shard would be a new feature.

**Test.** `test_query_lists_a_removed_shard_that_had_batches_in_its_period`. `test_query_returns_the_events_of_a_removed_shard` follows
the procedure; it also passes on the earlier code. `test_query_needs_no_controller_of_a_removed_shard` is an expected failure.

**Cost.** One read of the store in 10 s for each controller. Just after its start, a controller has not read those logs yet. A query of a
removed shard needs two rolling restarts of the controllers and the origins. If the data directories are deleted, the events are lost.
