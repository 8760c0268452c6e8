# A viewer that vanished while not reading was kept for minutes

- **Finder:** the model tester of the recorded histories.
- **Symptom:** A paused stock player whose host vanished kept its floor for 195 s.
- **Cause:** The relay waited for three unanswered window probes, whose interval Linux doubles up to 120 s. Linux sends
  no keepalive while a socket has unsent bytes.
- **Fix:** `TCP_RTO_MAX_MS` limits that interval to 1 s while the window is closed and nothing is in flight. It needs
  Linux 6.15, so the bug remains on earlier kernels. Rejected for those: `TCP_USER_TIMEOUT` also ends the connections of
  live paused viewers, and `TCP_REPAIR` needs `CAP_NET_ADMIN`.
  It also remains, for up to 4 minutes, if the viewer's host discarded a segment before it closed its window, so that TCP
  retransmits instead of probing. That was the state of about 7% of paused connections on loopback, and of none of 64 between
  network namespaces. The limit is not applied there because, by the kernel's rule as we know it, one lost
  retransmission would then end a live viewer's connection; that was not tried.
- **Test:** `test_viewer_that_vanishes_while_not_reading_is_released`, which is an expected failure on earlier kernels.
- **Cost:** One probe a second for each viewer that does not read. Such a viewer is now disconnected by a network outage
  of 3.8 s, like a playing one.
