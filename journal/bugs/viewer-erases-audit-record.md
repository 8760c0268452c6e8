# One viewer's calls pushed all other events out of the archive

**Finder.** The model tester of the guards.

**Symptom.** Pipelined playback reports of one stream grew each archive by 2.2 MB/s, which replaces 16 GiB in
about two hours. Refused plays, loops of plays or seeks, and even calls that log nothing but need a batch
could do the same more slowly.

**Cause.** Nothing bounded what one viewer adds to the log, and the retention deletes the oldest segments
whatever they hold.

**Fix.** Token buckets of 25,000 entries. Past them, a viewer's reports and refusals are summed, and its
changes, which must be recorded, are refused. The two have separate buckets, so a flood of refusals does not
keep that address from playing. Batches without records have one bucket for the shard. A report of only zeros
is not logged. Thinning old segments instead was rejected: the two archives would differ, and records do not
name the caller. A viewer's buckets shrink with an archive
below 1.6 GiB. Their refill does not, since it is of the order of an idle leader's own batches.

**Test.** `tests/controller/core/viewer_log_limit_test.cc`, `test_small_archive.py`.

**Cost.** A new field of `RefusalRecord`. A takeover loses up to a minute of sums. On a shard with over 20
record-less batches a second for long, such replies wait up to 50 ms. Not measured.
