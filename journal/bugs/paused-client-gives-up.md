# A client ended a stream that needed no controller

**Finder.** The model tester of the clients.

**Symptom.** A paused `play` failed after 2 minutes without a controller, although its relay heartbeats had kept the stream.
From reading: a client that had received the whole title stopped playing it when a heartbeat got `unknown_stream`.

**Cause.** The timeout and the refusals of calls that a viewer waits for applied to an idle client's calls too.

**Fix.** An idle client retries without a limit. One with the whole title plays it out after a release, but not after a takedown.

**Test.** `client_idle_test.cc`.

**Cost.** A paused client keeps calling a cluster that is down, up to five times a second.
