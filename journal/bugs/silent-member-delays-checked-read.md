# A silent store member delayed the reads of a value with an outdated checksum

- **Finder:** the model tester of the store's checksums, which caused it
- **Symptom:** A controller of 0.2.0 had changed a title. While the first store was silent, a change of that title failed after 23 s.
- **Cause:** The search for an intact copy or a majority asked the members in turn, each with the whole timeout.
- **Fix:** It asks them all at once.
- **Test:** `ValueChecksumTest.SilentMemberDoesNotDelayTheReadOfAnOutdatedChecksum`.
- **Cost:** Such a read goes to every member.
