# A locate that arrives after a partition restarts its stream

- **Finder:** a model developer, from an intermittent failure of `test_black_box.py`: a stall in 6 of about 60 runs of its controller case.
- **Symptom:** Just after an isolated controller was reachable again, streams that had started meanwhile were planned again from byte 0, and lost their connections.
- **Cause:** TCP delivered a second attempt that its client had given up. The router looked for a closed connection only if the request had waited 200 ms in its socket, which omits the time in the network.
  Release 0.2.0 ignored such a request. The black-box client also did not number its locates, although the protocol requires that of a client that sends second attempts.
- **Fix:** The router checks every `GET` for a closed connection. The black-box client numbers its locates, because the testbed's forwarder hides a closed connection from that check.
- **Test:** `test_abandoned_locate.py`.
- **Cost:** One system call for each such `GET`; not measured. A locate without a number can still arrive ahead of its FIN, or through a TCP proxy, whose FIN looks like a half-close.
  That is still open, with an expected failure in the same file. Release 0.2.0 ignored every half-closed request, which was a bug of its own.
