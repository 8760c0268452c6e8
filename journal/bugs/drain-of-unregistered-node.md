# `drain` and `cap` refused a stopped node after a loss of the store

**Finder.** The model tester of the operator's procedures, from reading.

**Symptom.** The recovery says to repeat the drains and caps. For a node that was still down they got 404, so it took streams when it
returned.

**Cause.** A leader accepted only the nodes of its log.

**Fix.** As for a revocation, a second attempt accepts a node or link that the configuration has, with a warning.

**Test.** `test_configured_node_that_the_new_log_lacks_can_be_drained_and_capped`.

**Cost.** None.
