# A resume overbooked a link 1.1 s after a small drop

- **Finder:** seed 4034440 of the simulation.
- **Symptom:** A relay's ingress fell by 9%. After 1.1 s it still reported its former `measured`, and a resume took 5% more than the link carried (P1).
- **Cause:** The link's limit was already lowered, and the drop met a remeasurement, which looks only for an increase. Its end restarted the age of `measured`,
  although it had carried less and had not lowered it. The next probe takes 0.5 s for a small drop. A pause of the relay widened the window, but is not needed.
- **Fix:** A remeasurement renews `measured` only if it has reached that rate. Otherwise the existing limits of 0.8 and 1 s count from the probe before it.
- **Test:** `RemeasurementAgeTest`, with and without a pause.
- **Cost:** After a remeasurement that falls short, `measured` can be lower, or 0, until the next probe ends. Not measured.
