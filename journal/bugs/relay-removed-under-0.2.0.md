# A relay that was removed under 0.2.0 fails every takedown (open)

**Finder.** The model tester of the store's fixes.

**Symptom.** Under 0.2.0, a relay was drained and silenced, and its table was deleted. After the upgrade, `takedown` stayed in force but exited
with 1 and named that relay. After one `drain --stopped` it exited with 0. Reproduced with the executable of 0.2.0.

**Cause.** Only a drain with `is_idle` exempts a silent relay, and 0.2.0 does not record that.

**Fix.** None is possible without a wrong answer. Take a relay that joined without being listed in the controllers' configuration, which the
deployment guide permits, was cut off while it served viewers, and was then drained. The controllers have the same evidence: a drain, no
table and no reply. Its failed-over streams are gone from the ledger, and it still serves them. Any rule that exempts the removed
relay exempts this one, and `takedown` would exit with 0 while the title plays. Only the operator knows the difference, and states it with
`drain --stopped`.

**Test.** `test_takedown_ignores_a_removed_relay_that_no_leader_has_found_idle` is expected to fail, and checks the remedy.

**Cost.** One command for each such relay, which the error names.
