# `ingest` answered `unchanged` after every replica was overwritten in place

**Finder.** The model tester of publications, once.

**Symptom.** For up to 2 s, or longer on a large disk, `ingest` skipped a title whose plays then got `title_damaged`.

**Cause.** An origin that was asked to confirm its replica checked the files' sizes, but ignored a later modification
time and left that to the scrubber.

**Fix.** It verifies a modified file before it answers.

**Test.** `PublicationConfirmationTest.AVerificationNoticesAnOverwrittenFileAtOnce`.

**Cost.** A large file that was only touched can take longer than the 5 s that a controller waits; `ingest` then
publishes the title again. Damage that keeps the modification time is still found only by a read or the scrub.
