# `cap` and a large `restore` failed behind the documented proxy

**Finder:** The model testers of the operator's tools and of the clients.

**Symptom:** `cap relay-0/egress` got 404, and a backup over 1 MiB got 413.

**Cause:** nginx decodes `%2F`, and the route took one segment. The example lacked `client_max_body_size`.

**Fix:** The route also takes the two segments, and the example has the setting.

**Test:** `test_every_shard_has_the_settings_of_relays_and_regions`.

**Cost:** None.
