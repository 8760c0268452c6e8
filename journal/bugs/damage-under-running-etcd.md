# Damage under a running etcd was served

**Finder.** The model tester of the store.

**Symptom.** A bit that flipped in a running member's file changed a batch, a setting or a title record for its readers, for the 10 s or more
until the next comparison. A controller could replay it, or write it back to all members.

**Cause.** etcd maps its file and verifies nothing.

**Fix.** Those values have a checksum, in the form of a protobuf field that 0.2.0 ignores. That release keeps an outdated one when it changes a record,
which had ruled checksums out; so a mismatch is no error, and the reader takes an intact copy or the majority's. Reading everything from two members
instead would slow each takeover.

Values of 0.2.0 have no checksum, nor have the counters, which it parses as plain text. A reader compares those between the members, and remembers the
result, so that a poll of an unchanged value takes one request. Requiring a majority was rejected: a controller that reaches only one member would stop.
0.2.0 never changes a batch or a setting, so a wrong checksum of those is refused even if every member has it, as the only member does.
With one member, nothing can tell damage in the other values from a write of 0.2.0.

**Test.** `tests/store/value_checksum_test.cc`; its `PlainValueTest`, with one member, is an expected failure.

**Cost.** 19 bytes and one hash for each value; not measured. A page with a wrong checksum, or a new value without one, takes a read from each member: one more round trip, or [up to 2 s](silent-members-delay-reads.md) if two members are silent.
A damaged batch or setting of the only member stops its readers until a restore.
