# A stream's record could outgrow a log batch

**Finder.** The model tester of the store, by reading.

**Symptom.** Not observed on a cluster. A record repeats every rendition switch since the last seek, at about 24 bytes each. After tens of thousands in one
long playback, etcd would refuse the batch, and the leader would repeat it for good.

**Cause.** Only the title's keyframes bounded the list.

**Fix.** After 2,000 switches a stream gets no upgrade until its next seek. Downgrades remain possible, and number at most the renditions. Dropping the old
splices was rejected, because a stock player may request any earlier byte again.

**Test.** `SpliceLimitTest.AlternatingSwitchesEndWithADowngrade`.

**Cost.** Such a stream stays at a lower rendition.
