# The checker blamed cached streams for a buffer's spare

**Symptom.** A fifth of the next target had five P1 violations: `relay-48/buffer needs 33561347 of 33554432 if relay-59 fails`, each with the same sum.

**Cause.** In the log, all five admissions read a window, and reserved 0 bytes of that buffer. The planner skips an empty claim, and the checker did not. The buffer held its reservations, and lacked 0.02% for its spare.
A seek or a failover may take the spare. No admission with bytes on that buffer was reported, and we did not identify the change that took it.

**Fix.** An admission with no bytes on a buffer must find that buffer within its size, but need not find its spare. An admission of one byte is still reported, as `BlamesOnlyAnAdmissionWithBytesForTheSpareOfABuffer` shows.
