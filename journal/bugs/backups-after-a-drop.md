# Streams lack backup capacity after a drop

- **Finder:** a model's review of the documents.
- **Symptom:** A drop is cleared down to the limit, and does not restore the spare. A later node failure was said to refuse failovers.
- **Experiment:** Nine simulated runs on `regional` dropped a full relay egress, relay ingress or origin by 40%, and killed another node of that role 17 s later. They had two or
  three such nodes, and six had only 512 KiB clients, whose floors are highest. None had a stall, a suspension or an overbooking, and the slowest failover took 0.36 s.
  Floors take at most 54% of a link, so the failovers are forced in and other streams are downgraded.
- **Cause:** Backups stayed on the dropped link even if other nodes were idle, so new plays could take the capacity that a failover needed.
- **Fix:** From 3 s after a large drop of a node's link, the backups that do not fit it move to nodes with capacity. A stream keeps its backup if there is none, because its failover can then still be forced in.
- **Not fixed:** Restoring the spare of a full region would downgrade viewers at once, to avoid downgrading them at a failure that may not come. After a deep drop the floors
  can exceed every link that would remain. No plan can then carry all streams, so a failover is refused, as P1 requires; the only alternative is to suspend those viewers before any failure.
- **Test:** `AfterDropTest.BackupsLeaveADroppedLinkForNodesWithCapacity`, `test_a_relay_failure_after_a_drop_keeps_every_promise`. `AfterDropTest.NoFailoverIsRefusedAfterADeepDropOfTheOnlyBackup`
  is expected to fail, and asserts that the floors exceed the remaining link.
- **Cost:** One log record for each moved backup.
