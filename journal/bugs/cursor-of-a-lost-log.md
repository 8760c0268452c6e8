# `events --follow` printed nothing after a loss of the store

**Finder.** The model tester of the operator's procedures.

**Symptom.** The command kept its cursor of the lost log, and omitted every new event without a warning.

**Cause.** A query accepted a cursor beyond the end of the log.

**Fix.** It answers 409, so the command fails and names the cause. That missed a cursor that the new log had already passed, whose query
skipped the new log's first events. So a cursor also has the creation time of its store, as the position of shard 2147483647, which controllers
of 0.2.0 parse and preserve.

**Test.** `test_cursor_beyond_the_end_of_the_log_is_refused`, `test_cursor_that_the_new_log_has_passed_is_refused`.

**Cost.** A cursor has 30 more characters. A controller of 0.2.0 neither adds nor checks that entry.
