# `ingest` replaced an intact title whose verification took over 5 s

**Finder.** The developer of the store, by reading. The fix of `journal/bugs/overwritten-replica-unchanged.md` caused it.

**Symptom.** After a `chown` of an origin's files, with a preloaded library that slowed its reads, a repeated `ingest` encoded the title
again and published a new version. Where the version stays the same, the upload's first request timed out too.

**Cause.** An origin reads each file whose inode has changed before it confirms a replica. The controller took a timeout after 5 s for a
missing replica.

**Fix.** Both requests wait while the origin answers `/healthz`: the upload as long as for sending the files, and the controller for 20 s.
If too few origins have confirmed by then and one is still reading, `ingest` fails with that cause, and can be repeated.

**Test.** `SlowVerificationTest`.

**Cost.** A silent origin delays these requests by 5.5 s instead of 5 s. If a title needs the replica of an origin whose disk hangs, its
`ingest` fails until that origin is stopped.
