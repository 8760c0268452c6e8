# A relay read from an origin on which it had no reservation

- **Finder:** a model's review of the documents.
- **Symptom:** A stream without a backup origin changed to another replica by itself, and a stream whose cache fill was absent read from its origin. Neither load was in the ledger, so
  both could overbook a link (P1).
- **Cause:** A plan named an unreserved replica in the field of the reserved one, and a relay treated an absent fill like a plan without one.
- **Fix:** The plan marks such a replica. The relay reports that it needs it, and keeps trying its own origin until the controller has reserved the other. A stream whose fill is absent waits and
  reports that; the planner [replaces the fill](drop-evicts-used-fills.md).
- **Test:** `tests/relay/relay_core_unreserved_read_test.cc`, `tests/admission/unreserved_origin_test.cc`.
- **Cost:** One field in a plan. An unprotected stream changes its origin one control round trip and one log append later, and not at all while its shard has no leader; not measured. A relay of 0.2.0 behaves as before.
  Range probes of up to 4 KiB, and the bytes before a switch whose former rendition is not cached, are still read without a reservation.
