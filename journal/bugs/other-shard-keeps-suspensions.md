# With two shards, viewers stayed suspended although all floors fitted

- **Finder:** the model tester of the last fixes.
- **Symptom:** The only origin served 6 viewers of one shard and 24 of another. It was capped by 99.9% for 15 s, and then at 1.2 times their floors. 1 to 8 viewers were suspended 60 s later, and none with one shard.
- **Cause:** The small shard kept its share in three ways. A deep drop leaves the shares equal, and its viewers resumed in the top rendition before any share had moved.
  It upgraded its streams while the other's waited. And it required 1.67 times its floors for its floor limit, from which resumes are exempt.
- **Fix:** A notice says whether the shard's viewers wait to continue. `requests_spare` had no effect on shares beside `has_waiting_streams`, so both together now mean that.
  The other shards then upgrade nobody on the link, and give up the share that only their floor limit needs. Admissions stay closed until they can have it back.
  The first resumes precede any notice, so one above the lowest rendition leaves what the other shards lack of the most that they have required.
  Shards cannot block each other: only upgrades and higher renditions yield, and only to resumes, which yield to nothing of another shard.
- **Test:** `ShardRecoveryTest.EveryViewerResumesIfTheLinkCarriesAllFloors`, and `PartialRecoveryTest.NoUpgradeTakesALinkOnWhichAnotherShardsStreamsWait`. The tester's script left nobody suspended in 2 of 2 runs.
- **Cost:** After a partial recovery, more viewers resume in the lowest rendition and are upgraded later; after a full one, none did in 8 seeds. A refused return closes its link to admissions for up to 3 s longer.
  A leader that took over during the drop does not know the others' former load, and release 0.2.0 neither sends nor heeds the signal.

| Simulation, 8 seeds of 30 viewers; suspended 45 s after a recovery to | 1.2 times the floors | 1.3 times |
|---|---|---|
| Before | 38 | 10 |
| No upgrades, and the spare goes to the resumes | 31 | 10 |
| That, and the floor limit's share | 24 | 9 |
| That, and no higher resume while another shard's viewers wait (not kept: the notice comes too late) | 24 | 9 |
| The fix without the floor limit's share | 10 | 2 |
| The fix | 0 | 0 |
| One shard | 0 | 0 |
