# Probes that fill the origins give their uplink a limit (open)

- **Finder:** a model developer of the links.
- **Symptom:** Two origins of 50 Mb/s have no shared bottleneck, and one of them fails and returns. In 9 of 100 simulated runs on `rural`, path probes lowered the uplink's limit. In eight of those they had carried 74 to 85 Mb/s.
- **Cause:** An origin's paths had a queue, but it did not report a full egress, which needs 93% of its rate. Its backlog then looks like that of a shared link. This was traced in [two earlier runs](shared-queue-infers-link.md).
- **Attempt:** An origin also counted as full if its paths had a standing queue and carried 80% of its limit. The test below then passes, but 7 of the 100 runs still had such a limit, and both variants had 26 changes of streams.
  It was not kept, because it removes few false limits, and by its rule it would hide any real bottleneck between 80 and 93% of the origins' rate.
- **Test:** `PathExceptionTest.AQueuedOriginThatReportsNoFullEgressGivesTheUplinkNoLimit`, an expected failure.
- **Cost:** None, as nothing changed.
