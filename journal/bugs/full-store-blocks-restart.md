# A store member without room kept an intact one from restarting

**Finder.** The model tester of the store.

**Symptom.** One member ran but could not store the database. After a restart of another there was no quorum
for good. A member with a read-only disk was replaced 15 times a second.

**Cause.** Any running etcd counted toward the bare quorum, and a read, which such a member helps to answer,
was taken as proof that a removal could commit. A failed start was repeated after 50 ms.

**Fix.** A member is replaced only after the others have committed a write. A running member without a quorum
stops if a stopped one has a more advanced log. Merely not counting it would be unsafe, because its vote could
elect a rolled-back disk. A failed start backs off to 10 s, and a directory that is not writable causes no
replacement.

**Test.** `test_member_that_cannot_store_the_database_blocks_no_restart`,
`test_member_that_cannot_discard_its_disk_is_not_replaced_continuously`,
`StartPolicyTest.MemberWithoutDataYieldsToAnIntactOne`.

**Cost.** Such a restart takes up to 3 s longer than another.
