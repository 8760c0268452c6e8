# Restores, drains and sites

## Restore

**Problem.** After the loss of the store, `restore` published the backup as it was: a withdrawn title
returned, a replaced one reverted, and newer ones were missing.

| Option | Result |
|---|---|
| Infer the state from the origins' files | Rejected: for a day, a withdrawn title's files look like those of a published one, and so does an upload that was never published |
| A state file in each replica | Rejected: nobody knows of a removal while that title's origins are down |
| **Each origin logs the newest record of every title** | Chosen: any one current origin has the whole answer |

A revision in each record orders what different origins know. Origins poll twice a second, so the controller
also sends a change to the title's holders before it confirms it. A takedown is a setting in the shard log,
which is lost with the store, so the leader copies it into the record.

Release 0.1.1 documents that `restore` on a live store brings back a removed title. That stays, but a record
that a restore has recovered is marked, so that repeating the restore undoes no removal.

`title_catalog_benchmark 500`, both versions at once on a busy machine, one run, in seconds:

| Operation | 0.1.1 | Now |
|---|---|---|
| Publish, 8 at a time | 3.3 | 4.1 |
| Origin start; controller start with its cache | 0.01; 0.02 | 0.04; 0.06 |
| Restore | 0.07 | 0.08 |

## Drain

Origins do not read the shard log. Having `drain` write to the store would have missed drains through the API
and the console, so the leader of shard 0 copies the list. `drain` first waited for a count that existed only
for drained origins; a status sampled just before the drain would have ended the wait at once. The count now exists
for every origin.

## Sites

Requiring only two sites would survive the same single loss and allow small sites. We chose one replica in each
site first, because the rule has no parameter. With two sites, both rules move only the titles that were in one.

With sites taken only from registrations, the first origin to restart with a new site would be alone in it, and be
assigned every title. So a node's configuration supplies the site of an origin that has registered the default.
