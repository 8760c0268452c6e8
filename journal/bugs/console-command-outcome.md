# Commands that took effect were reported as failed

**Finder.** The model tester of the console.

**Symptom.** With a shard down or the stores paused, a drain or a takedown "failed" and was in force.

**Cause.** The console reported the last attempt's error as a failure. That was often its own timeout, which also hid
the controller's earlier replies.

**Fix.** The console judges all attempts. A reply with `"outcome": "partial"` is shown as partial, with its shards. Any
other 5xx or a lost reply makes the outcome unknown, also if a later attempt is refused. Concurrent commands each have a
line.

**Test.** `test_outcome_is_stated` in `test_console_commands.py`, with scripted replies, and
`test_command_that_misses_a_shard_is_not_reported_as_failed` in `test_console_views.py`, with a dead shard.

**Cost.** None.
