# Two silent origins delayed a title beyond the wait of a takeover

**Finder.** A lead of a model developer.

**Symptom.** A controller that tried two hung holders first needed 10 s for a title. A takeover waits 7 s, and then ends
the streams of that title.

**Cause.** Holders were asked one after another, for 5 s each.

**Fix.** They are probed in parallel for 1 s first, and those that answer are asked first. The probe excludes none, so a
busy host loses no source.

**Test.** `test_controller_downloads_from_the_origin_that_answers`.

**Cost.** At most one health check a second for each origin while titles load.
