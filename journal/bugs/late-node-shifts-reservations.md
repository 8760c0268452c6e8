# A node that connected after the first admissions shifted their reservations

- **Finder:** the model tester of the ledger
- **Symptom:** Every node but one origin lost power for 70 s. That origin connected 2 s after the takeover, when 25 viewers had
  filled a relay. The ledger time jumped by 76 s, 36 more viewers were admitted, and 40 of the 61 stalled.
- **Cause:** A leader adopted a node's later time during its first 3 s, but plans streams from about 0.4 s on.
- **Fix:** It adopts no jump once it has admitted, replanned or queued a stream. The node then takes the leader's time, and
  [a relay's streams are replanned](ledger-time-after-outage.md).
- **Test:** `LedgerTimeTest.ANodeThatConnectsAfterAnAdmissionDoesNotMoveTheTime`.
- **Cost:** Such a relay refuses new media URLs for a second.
