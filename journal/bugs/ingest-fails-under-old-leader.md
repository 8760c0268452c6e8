# `ingest` failed during an upgrade from 0.1.1

**Finder.** The developer, with `WAVELENGTH_PREVIOUS_EXECUTABLE` set to 0.1.1.

**Symptom.** Through an upgraded standby, `ingest` stored its title and then failed with 503, while the leader still ran 0.1.1.

**Cause.** The [fix of lost publication events](publication-event-lost.md) waits until the event is logged, and that leader has no route for events.

**Fix.** The reply does not wait for such a leader. The events stay queued for its successor.

**Test.** `test_retired_relay_keeps_no_access_after_the_upgrade_steps`, with that variable.

**Cost.** None.
