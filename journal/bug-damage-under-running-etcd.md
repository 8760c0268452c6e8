# Damage under a running etcd was served

**Finder.** The model tester of the store.

**Symptom.** A bit that flipped in a running member's file changed a batch, a setting or a title record for its readers, for the 10 s or more
until the next comparison. A controller could replay it, or write it back to all members.

**Cause.** etcd maps its file and verifies nothing.

**Fix.** Those values have a checksum, in the form of a protobuf field that 0.2.0 ignores. That release keeps an outdated one when it changes a record,
which had ruled checksums out; so a mismatch is no error, and the reader takes an intact copy or the majority's. Reading everything from two members
instead would slow each takeover. Still unprotected until the next comparison: values that 0.2.0 wrote, and the counters, which it parses as plain text.

**Test.** `tests/store/value_checksum_test.cc`; its `PlainValueTest` is an expected failure.

**Cost.** 19 bytes and one hash for each value; not measured. A page with a wrong checksum takes up to three more reads.
