# Plays of a pinned title were refused behind a small origin

- **Finder:** a model developer, from the set-up of the script for a seek ahead of a fill.
- **Symptom:** One origin of 6 Mb/s fills one relay's cache with a pinned title. Of 13 plays of it with `max_wait_s` 0, release 0.2.0 admitted all. In a trace, 2 were admitted,
  and the first refusal said that the relay's ingress "has not been measured yet".
- **Causes:** We first guessed that the full origin had no room for padding. It carried only 0.5 Mb/s.
  1. Since [fills leave room for a viewer](fills-exclude-viewers.md), the lowest rendition's fill kept that of the same copy's top rendition from starting. The plays then needed the origin.
  2. The origin cannot supply the headroom of the relay's ingress, so such probes time out after 500 ms. A higher demand waited for up to 450 ms and then for such a probe, and a play waits only 600 ms.
- **Fix:** The fills of one copy count as one fill while they run at the least speed. A demand above `measured` that no probe has failed to carry starts a probe at once, without the headroom if that has failed twice.
  Nothing is admitted above a measured rate.
- **Test:** `copy_fills_test.cc`, `demand_probe_test.cc` and `test_unmeasured_ingress.py`. The last retries its plays, because measurements expire on a host without CPU time; on idle cores, 130 of 130 needed no retry.
  `small_origin_test.cc` makes those 13 plays on a virtual clock, with the controller's core and the ingress's estimator, at 50 phases of the probes, and permits no refusal.
  Without the fix of cause 1, all 50 fail, 44 of them with "has not been measured yet". Only `demand_probe_test.cc` covers cause 2.
- **Cost:** On a link whose floor limit one copy's fills nearly take, other titles wait for them, as in 0.2.0. A request that arrives just after a probe with headroom has begun still waits 500 ms for it.
