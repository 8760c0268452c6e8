# A parked stream could not resume after its title had moved

- **Finder:** the model tester of the operator's tools
- **Symptom:** Both holders of a title were replaced, and each `drain` exited with 0. Every parked or suspended viewer then got 503 `suspended`
  until a takeover, while new plays worked. After origins were added, a resume could be planned on origins that had deleted the title.
- **Cause:** A stream, a queued request and a pinned title each kept the list of origins from when it began. Only the repair of a path renewed
  that list, and these have no path.
- **Fix:** `Topology::FindOrigins` and `CountReplicas`, through which every placement goes, read the title's present placement.
- **Test:** `moved_title_test.cc`.
- **Cost:** One lookup in the title registry for each of those calls.
