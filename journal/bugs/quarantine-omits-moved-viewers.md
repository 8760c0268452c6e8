# The viewers that a quarantine had moved were not counted as affected

**Finder.** A model developer, repeating the console tester's drop of a relay on real processes.

**Symptom.** After a 95% drop of a relay with 68 streams, its problem affected 68 viewers, and a second later 18.

**Cause.** A quarantine moves streams as a drain does, and those records named no resource.

**Fix.** They name the relay.

**Test.** `RelayQuarantineTest.TheRecordOfAStreamThatItMovesNamesTheRelay`.

**Cost.** Such `drain` events have a `resource`.
