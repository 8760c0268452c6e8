# A standby kept a later ledger time after an outage

**Finder:** The model tester of the replay and the settings.

**Symptom:** A standby outlasted an outage of the store and the leader, and the restarted controller led. The
standby's next takeover moved the ledger time by 73 s, and a relay was overbooked.

**Cause:** Its estimate of the ledger time never went back.

**Fix:** It takes the time of a batch that is over 3 s behind its estimate, if that batch is new or starts an
epoch. That also bounds the drift between the controllers' clocks.

**Test:** `LedgerTimeTest.StandbyThatOutlastsAnOutageTakesTheNextLeadersTime`.

**Cost:** None.
