# A takedown succeeded beside a silent relay that had moved or had not registered

**Finder.** The model tester of the operator's procedures, from reading.

**Symptom.** A paused relay did not fail the command if it had a new address, or had not registered since a loss of the store.

**Cause.** The check asked the address in the controller's configuration, where the former host refused the connection, and it knew only
the relays of the log.

**Fix.** It asks the registered URL if the addresses differ, and includes the configured relays that the log lacks.

**Test.** `test_takedown_fails_for_a_silent_relay_that_has_moved` and `test_takedown_fails_for_a_silent_relay_that_the_new_log_lacks`.

**Cost.** A configured relay whose host has never been switched on fails takedowns until `drain --stopped`.
