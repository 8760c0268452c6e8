# A seek or resume was refused on a link that no probe could measure

- **Finder:** the model tester of the clients' record.
- **Symptom:** A relay or an origin was cut off from its probe peers, but not from the controllers. Each seek or resume of its viewers got 503 `node_unavailable` after 2.5 s, beside idle nodes.
- **Cause:** Such a call is planned against the limit, and waits for a probe before it enters the log. After each abort, the retry chose the same path.
- **Fix:** A stream remembers its aborts for lack of measured capacity. Once they have lasted for 1 s, its plans need measured capacity, as a failover's do. It then takes another node, a lower rendition, or the floor that it holds.
- **Test:** `UnmeasuredPathTest.ASeekOrResume...`. `ASeekKeepsItsRenditionWhileAProbeMayStillSucceed` guards the first second.
- **Cost:** The first such call takes over 1 s. If a probe needs 1 to 2.5 s, a call that used to wait for it now gets a lower rendition or a longer startup, and an upgrade later.
- **Changed tests:** Two `ShareExchangeTest`s required the refusal of a paused stream's resume while another shard may use the whole link. It can now resume within the floor that it holds, which adds no load.
  They now require `suspended` for a parked stream, which holds nothing. The paused stream's resume must succeed and leave it paused, its viewer's locate must admit it in the lowest rendition,
  and no origin's load may rise. Both fail if the other shards' load is ignored, and without this fix.
