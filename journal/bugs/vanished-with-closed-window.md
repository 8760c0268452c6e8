# A viewer that vanished while not reading was kept for minutes

- **Finder:** the model tester of the recorded histories.
- **Symptom:** A paused stock player whose host vanished kept its floor for 195 s.
- **Cause:** The relay waited for three unanswered window probes, whose interval Linux doubles up to 120 s. Linux sends
  no keepalive while a socket has unsent bytes.
- **Fix:** From Linux 6.15 on, `TCP_RTO_MAX_MS` limits that interval to 1 s. On an earlier kernel, the relay keeps what exceeds the
  viewer's window out of the socket, so TCP sends keepalives. No poller reports that the window has opened, so the worker polls it
  after a quarter of the wait so far, between 2 and 250 ms. Our first version also wrote into the last unit of the window's scale, which
  a receiver rounds up and so never closes; 34 of 40 paused readers then discarded a segment. With a shim that hides the option, and no such
  write, 20 of 20 vanished readers were released within 13 s, and 30 live ones continued. No earlier kernel was run.
  If the viewer's host discards a segment and closes its window, TCP retransmits instead. That was the state of about 7% of paused
  connections on loopback, and of none of 64 between network namespaces. The limit is then 2 s. TCP gives up after twice the limit, so the
  relay raises it after one loss, and disconnects the viewer itself after 9 s. All of 30 vanished readers, a third of them in that
  state, were released within 12.6 s. That case remains open before 6.15.
- **Rejected:** `TCP_REPAIR` needs `CAP_NET_ADMIN`. For the discarded segment we tried two options that earlier kernels have, with a script on
  loopback and a present kernel. Each should keep TCP's retransmissions frequent, so that a silence shows a vanished viewer.

  | Option | Longest time without an acknowledgement from a live viewer | Why not |
  |---|---|---|
  | None | 6.6 s within 15 s, and doubling | |
  | `TCP_THIN_LINEAR_TIMEOUTS` | 0.4 s with one 64 KiB segment in flight and Reno or CUBIC; unchanged with BBR, or with five segments of 1,448 bytes | It fails in the case of a real network |
  | `TCP_USER_TIMEOUT`, kept 3 s ahead of the time since the discard | 3.6 s within 40 s, in 4 of 4 | When the sender paused for 7 s, TCP ended 4 of 4 live connections |

  The second would end the film of a live player to free a floor 4 minutes sooner, and it depends on kernel internals that we could not run.
- **Test:** `ClosedWindowTest`; `test_viewer_that_vanishes_while_not_reading_is_released`.
- **Cost:** One probe a second for each viewer that does not read. Such a viewer is disconnected by a network outage
  of 3.8 s, like a playing one. Before 6.15, a write costs up to two more system calls, and a paused viewer four polls a second.
