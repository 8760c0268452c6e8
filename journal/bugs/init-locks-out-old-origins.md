# `init` and `rotate` took the store from origins of 0.2.0

**Finder.** The model tester of the upgrade.

**Symptom.** After any rotation with the new commands, origins that still ran 0.2.0 copied and repaired
nothing.

**Cause.** Every run replaced and revoked the origins' store certificates.

**Fix.** In a site of 0.2.0, that happens only with `init --exclude-origins-from-store`; `init` warns until
then.

**Test.** `test_origin_certified_for_the_store_loses_it_after_the_upgrade_steps`.

**Cost.** One option in the upgrade steps.
