# A standby answered 404 for a title whose `ingest` had succeeded

**Finder.** The model tester of the second fixes.

**Symptom.** A standby that stalled during `ingest` denied the title until its next poll of the store.

**Cause.** `ingest` does not wait for a standby that is silent, and the standby answered from its registry whatever its
age.

**Fix.** A registry is current for 2 s from the start of its last complete read, and a publisher waits that long for a
standby that has not loaded the change. Requests for titles wait for up to 2 s for a registry that is not current; after
that an unknown title gets 503. A read of the store for each unknown title was rejected, because anyone could cause such
reads.

**Test.** `test_standby_does_not_deny_a_published_title` and
`test_controller_without_the_store_serves_its_titles_and_denies_none`.

**Cost.** Without a store quorum, an unknown title gets 503, and requests for titles wait during 2 s of the outage. A
standby that refuses the connection is not waited for, so one that runs behind a rejecting firewall can be 2 s behind.
