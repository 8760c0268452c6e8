# A half-closed request was taken for an abandoned one

**Finder.** The model reviewer of the design.

**Symptom.** A client that shut down its sending side after a request got 503 `not_leader`, and a `DELETE`
whose sender closed at once was not executed.

**Cause.** A FIN counted as abandonment, although only a reset shows that the client reads no more.

**Fix.** After a FIN, the server sends the first bytes of its status line, which a closed socket answers with
a reset. A call that is less than 200 ms old is executed in either case. An older one still is not if its
client is gone, because that client may have made a later call.

A relay keeps serving if the FIN arrived before its header could have reached the viewer.

**Test.** `test_relay_serves_a_half_closed_request`, `RequestContainmentTest.HalfClosedRequestIsNotAbandoned` and `ClosedRequestIsAbandoned`,
`test_half_closed_request_is_answered_by_every_controller`.

**Cost.** An abandoned wait ends one round trip and one poll later.
