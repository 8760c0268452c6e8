# `events --follow` printed nothing after a loss of the store

**Finder.** The model tester of the operator's procedures.

**Symptom.** The command kept its cursor of the lost log, and omitted every new event without a warning.

**Cause.** A query accepted a cursor beyond the end of the log.

**Fix.** It answers 409, so the command fails and names the cause. A cursor has no log ID, because controllers of 0.2.0 must parse it; one that the
new log has already passed is thus still accepted.

**Test.** `test_cursor_beyond_the_end_of_the_log_is_refused`.

**Cost.** None.
