# Failovers to a link that has just recovered get the lowest rendition

Still open, and brief.

- **Finder:** a model's reading of the planner; confirmed by the test.
- **Symptom:** In the simulation on `regional`, one of two relays lost 90% of its egress for 6 s. The other was killed 3 to 6 s after the recovery, and the runs had 19 to 27 downgrades. From 7 s on they had none.
- **Cause:** The link's limit rises only after a hold-down of 4 s and a measurement. A failover cannot wait for a probe, so it takes the plan that needs least.
- **Not fixed:** P1 forbids a reservation above the measured capacity, and a wait would stall the viewer. A shorter hold-down would downgrade viewers again on each flap of a link.
  Once the link is measured, the planner keeps every rendition and upgrades the earlier failovers; the test asserts both.
- **Test:** `UnmeasuredPathTest.FailoversToARecoveredLinkKeepTheirRenditions`, whose unmeasured case is an expected failure.
