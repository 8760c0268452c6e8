# A crash lost the event of a confirmed publication

**Finder.** The project's documents recorded it.

**Symptom.** `ingest` succeeded, the controller crashed, and the audit record had no `publication` event.

**Cause.** The event was queued in memory and logged after the reply.

**Fix.** A publication, rename, removal or restore is confirmed only once its events are in the log. Still
open: a crash between the store's write and the append leaves a change without an event, if the client's
repetition then finds it done; token refusals are logged after their reply, which must not need a quorum; and
a takeover can repeat an event.

**Test.** `test_publication_is_confirmed_only_once_it_is_logged`;
`test_token_refusal_survives_a_crash_of_its_controller` is an expected failure.

**Cost.** One more append before the reply, and a publication fails while its controller's shard has no
leader.
