# `ingest` answered `unchanged` after every replica was overwritten in place

**Finder.** The model tester of publications, once.

**Symptom.** For up to 2 s, or longer on a large disk, `ingest` skipped a title whose plays then got `title_damaged`.

**Cause.** An origin that was asked to confirm its replica checked the files' sizes, but ignored a later modification
time and left that to the scrubber.

**Fix.** It verifies a modified file before it answers. That includes a later change time of the inode, because a writer can keep the modification time.
The scrubber ignores the change time, or each start after a `chown` or a copy of the disk would read all files at once.

**Test.** `PublicationConfirmationTest.AVerificationNoticesAnOverwrittenFileAtOnce`, `test_replicas_that_are_overwritten_with_their_time_kept_are_not_unchanged`.

**Cost.** A file that was only touched is read once; see `journal/bugs/slow-verification-replaces-title.md`.
Damage below the file system changes no time, and is still found only by a read or the scrub
(an expected failure in `test_open_ingest_bugs.py`). To find it, each repeated `ingest` of an archive would read every replica from the disks that serve the viewers.
