# An origin without CPU time was detected after 1.13 s

- **Finder:** seed 30007497 of the simulation.
- **Symptom:** An origin's rate fell by 39%, and its overcommitment was undetected for 1.13 s (P3).
- **Cause:** The seed models a lack of CPU time. The origin's probe found only a lower bound, which lowered `measured` after 0.78 s and so stopped admissions.
  Only the leader lowers the limit of such an origin, from other nodes' evidence.
- **Not fixed:** It is a known exception, within its bound of 3 s. No fix was tried: a probe's lower bound can also come from slow peers, so taking it as the limit would downgrade streams on healthy links.
- **Test:** `test_an_origin_without_cpu_time_is_detected_within_one_second` is expected to fail.
