# Congestion on a path that only viewers use is not measured (open)

**Finder.** A review of the assumptions.

**Symptom.** In the model of a link, a bottleneck of 40% that no padding crosses leaves `measured` above the demand of 70%, so plays are still admitted.

**Cause.** Padding goes to other nodes. It fills what the delayed media leaves, so each probe passes.

**Attempt.** A probe that began with backlogged media capped `measured` at the media's rate. That closed the link in the model, but failed two tests of the estimator on ordinary links
(`ProbesOfAFullLinkLeaveNoStandingQueue` and `SlowsMediaAndAdmissionsBeforeADropIsCertain`). A relay also sees the same backlog if a quarter of its viewers have slow access links, so a few
of them could close it to everyone. Telling the two apart needs padding on the viewers' paths, which neither the set-top protocol nor a stock player accepts. It was not kept.

No fix is possible for shared links with a node of 0.1.1: that executable neither sends nor receives the padding of path probes. They are measured once it is upgraded.

**Test.** An expected failure in `estimator_exceptions_test.cc`.

**Cost.** None.
