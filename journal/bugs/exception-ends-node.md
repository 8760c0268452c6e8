# One request could end a controller

**Finder.** The model tester of the guards, and the model reviewer of the design.

**Symptom.** `events --since 0001-01-01T00:00:00+01:00` aborted every controller in turn.

**Cause.** protobuf's time parser throws if the offset moves the time out of the years 1 to 9999, and any
exception of a handler, or the failure to start its thread, ended the process.

**Fix.** The route applies the offset itself. An exception of an HTTP handler, also of a blocking one, gives
that request a 500; one of a node connection's handler closes that connection. An exception on the core thread
still ends the process, whose state would be unknown.

**Test.** `RequestContainmentTest.ExceptionFailsOnlyItsRequest`,
`test_offsets_may_move_a_time_out_of_the_calendar`.

**Cost.** None.
