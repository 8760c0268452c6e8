# A queued play that cannot be served blocked its region

- **Finder:** the model tester of clients' histories
- **Symptom:** After one origin of a queued play's title failed or was drained, every play of the region got 503 until that
  play timed out.
- **Cause:** A failure without a resource put the request into the region's queue, behind which every later play waits. A
  request that exceeded a whole link, as after a drop, blocked that link's queue in the same way.
- **Fix:** The capacity check marks a shortage that would remain on the empty resource. Such a request, and one that lacks a
  node, waits in a queue of its title that holds back nobody, and keeps its arrival time for when it returns. A new request
  that exceeds the link is refused. If the region itself lacks relays, it admits nobody anyway, so its queue keeps its order.
- **Test:** The three queue tests of `tests/admission/closure_test.cc`.
- **Cost:** Later plays can take capacity while such a request waits. Speed not measured; the check runs only after a
  failure.
