# A relay was taken for failed when every origin had failed

- **Finder:** seed 680 of the simulation.
- **Symptom:** All origins lost power for 0.2 s, while one of three relays was down and another had a low limit. Four viewers stalled for up to 3.8 s, and up to 0.9 s past the bound (P4).
- **Cause:** The third relay reset its viewers because it had no origin, and their clients named it as failed. The origins were back by then, so the leader believed them. It refused
  the failovers for `no_capacity`, and sent no stream to that relay for 4 s, although their reservations there were intact.
- **Fix:** A viewer that its relay has reset returns to that relay if every origin of its title has failed within 2.5 s and the relay has not. Its report does not count towards a quarantine.
- **Test:** `FailedRelayTest.ViewerThatWasResetWhileEveryOriginFailedReturnsToItsRelay`.
- **Cost:** If that relay is also cut off from the origins, the viewer moves only after a second reset.
