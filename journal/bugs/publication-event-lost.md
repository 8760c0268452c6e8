# A crash lost the event of a confirmed publication

**Finder.** The project's documents recorded it.

**Symptom.** `ingest` succeeded, the controller crashed, and the audit record had no `publication` event.

**Cause.** The event was queued in memory and logged after the reply.

**Fix.** A publication, rename, removal or restore is confirmed only once its events are in the log. The
store's write also holds the events until then, so the leader of shard 0 logs those of a request whose controller
crashed or never learned the outcome. A failure can thus repeat an event. [Token refusals](crash-loses-token-refusals.md) have their own fix.

**Test.** `test_publication_is_confirmed_only_once_it_is_logged`;
`test_publication_is_logged_although_its_controller_crashes`.

**Cost.** One more append and one deletion before the reply, and a publication fails while its controller's shard has no
leader.
