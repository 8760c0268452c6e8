# A new leader shifted its reservations by up to 3 s

- **Finder:** a model's review of [an earlier fix](ledger-time-after-outage.md); confirmed by the test.
- **Symptom:** A node that was 2 s ahead connected after the first admission, and the ledger time jumped by 2 s. Startups that were still running then had no reservation.
- **Cause:** One limit of 3 s told an outage from a delay, but reservations tolerate only 0.5 s. A node also kept a lead of under 3 s until the next leader adopted it.
- **Fix:** A leader that has planned a stream adopts at most 0.25 s, and replans the streams of a relay that is further ahead. A node discards a lead of over 0.25 s that has lasted for 10 s.
  Until its first plan, a former standby still adopts up to 3 s, which corrects the delay of a slow store.
- **Test:** `LedgerTimeTest.ANodeThatIsTwoSecondsAheadDoesNotShiftAnAdmission`, `NodeLedgerTimeTest.DiscardsALastingLeadOfTwoSecondsButIgnoresABriefDelay`.
- **Cost:** None measured. A second takeover within those 10 s, or a node of 0.2.0, could still cause such a jump; see [the later fix](second-takeover-shifts-time.md).
