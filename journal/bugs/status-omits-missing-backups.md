# `status` did not show why plays got `no_backup`

**Finder:** The model testers of the catalog and of the operator's tools.

**Symptom:** After the loss of a site, or with one of two relays drained, plays were refused while `status`
reported nothing about them.

**Cause:** No rule covered a title or a region with one usable node.

**Fix:** The problems `titles_without_backup` and `region_without_backup`. The refusals themselves are right,
so the site-loss script is judged by these and by the prompt second copy.

**Test:** `test_status_names_what_lacks_a_backup_until_the_node_is_revoked`;
`RegionLacksABackupUntilItsDrainedRelayIsRevoked`.

**Cost:** None.
