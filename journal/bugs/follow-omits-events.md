# `events --follow` omitted events if clocks differed

**Finder.** The model tester of the store.

**Symptom.** With the leader's clock 60 s behind the operator's, new events were not printed.

**Cause.** The command filtered every page by its own start time.

**Fix.** `since=now` starts at the end of each shard's log, and the cursor continues from there.

**Test.** `test_follow_prints_only_new_events_although_the_clocks_differ`.

**Cost.** A new value of an API parameter. Against controllers of 0.2.0, `--follow` still uses the clock.
