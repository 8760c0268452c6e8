# A rotation invalidated heartbeat URLs before their 12 hours

**Finder.** The model tester of the operator's procedures, as a lead.

**Symptom.** After step 3 of the cluster secret, a relay answered 403 to the heartbeats of earlier streams. A viewer
without a media connection who reached no controller would then lose its stream.

**Cause.** Heartbeats were verified with the keys of media URLs, which step 3 retires.

**Fix.** A relay keeps a retired key for 12 hours, for heartbeats only, and writes it to its data directory when a reload retires it.
Writing current keys too would cover a restart in place of that reload, but put a valid secret on the data disk. Renewing the URL in replies was
rejected: a connected client makes no calls, and released clients would ignore it.

**Test.** `tests/relay/heartbeat_verifier_test.cc`, `tests/integration/test_rotation_steps.py`, `test_retired_keys.py`.

**Cost.** For that time, a holder of the old secret can keep a stream whose ID it knows reserved; the retained key of
stream IDs permits more. A relay that has no data directory, or takes step 3 by a restart, forgets the key. A new file of version 1. One more HMAC for each media request; not
measured.
