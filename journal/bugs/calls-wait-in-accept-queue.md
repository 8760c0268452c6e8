# An admitted viewer's call waited in the accept queue (partly fixed)

- **Finder:** the project's documents, which recorded failover calls of over 10 s without a cause.
- **Symptom:** With more ClientHellos than a leader on one core could serve, a preferred viewer's call on a new connection took seconds.
- **Cause:** The preference applies only after `accept`. The kernel's queue before it is first in, first out, and it filled because
  the accepting thread shared its core with five threads that computed ordinary handshakes.
- **Fix:** While 64 connections wait there, each thread of a controller starts only 20 ordinary handshakes a second.
- **Result:** One run of 12 s for each cell, on a shared machine: the median and the longest call, in seconds.

| ClientHellos a second | Busy loops on that core | Before | After |
|---|---|---|---|
| 2,000 with P-256 | 0, 1 or 3 | 0.1, 0.27 | 0.1, 0.27 |
| 2,000 with P-256 | 8 | 1.43, 1.97 | 0.62, 2.02 |
| 2,000 with P-256 | 16 | 0.57, 5.75 | 1.41, 4.46 |
| 4,000 with the host's default, probably P-384 | 0 | 1.31, 3.68 | 0.17, 5.58 |
| 4,000 with the host's default | 3 | 1.50, over 10 | 2.47, 8.89 |

  The queue now drains where the controller has the CPU time to accept, parse and close each connection. Where it lacks even that, the queue
  stays full, TCP repeats a dropped SYN after 1, 3 and 7 s, and nothing is gained. That remains open: it needs a filter before the queue.
- **Test:** `AcceptBacklogTest`.
- **Cost:** One system call for each ordinary handshake. A burst of plays waits until it has been accepted.
