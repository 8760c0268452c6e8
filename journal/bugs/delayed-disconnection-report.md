# A partition of a relay delayed the release of a vanished viewer

- **Finder:** seed 20000258 of the simulation.
- **Symptom:** A viewer vanished, its relay was cut off for 2.6 s, and the reservation was released after 15.07 s.
- **Cause:** The relay wrote its report of the disconnection during the partition, and TCP delivered it 2.2 s later. The leader dated the disconnection to the arrival.
  Only a relay that had been down reports its streams again.
- **Fix:** A relay states its ledger time with all reports, as it does in acknowledgements. The leader adds the report's delay, less one round trip, to the time without a viewer.
  A report counts as no older than the last acknowledged command, so a wrong ledger time cannot release a stream much earlier.
- **Test:** `DelayedReportTest` and `ReportTimeTest`.
- **Cost:** Up to 9 bytes in each message of reports, in an existing field. Controllers of 0.2.0 ignore it there, and the reports of its relays count from their arrival.
