# A silent name server defeated connection timeouts

**Finder.** The model reviewer of the design, by reading.

**Symptom.** With host names and a resolver that does not answer, a connection exceeded its timeout, and other
names queued behind it.

**Cause.** The deadline did not cover the lookup, and Asio resolves on one thread for each event loop.

**Fix.** Each name is resolved on a thread of its own, which concurrent calls share, and a caller waits only
until its deadline.

**Test.** `HostResolverTest.SilentResolverExceedsNoTimeoutAndDelaysNoOtherName`.

**Cost.** A thread for each lookup; not measured.
