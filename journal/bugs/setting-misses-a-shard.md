# A confirmed setting missed a shard

**Finder:** The model testers of the store, the operator's tools and the guards, and the model design review.

**Symptom:** `takedown` succeeded, and a shard that had not loaded the title, or was added later, played it. A
region that moved lost its `close` and its relays' settings. `ingest` of a taken-down title gave no warning.

**Cause:** A setting was written once to the logs of the shards that knew its target, one shard's success hid
another's 404, and nothing compared the logs.

**Fix:** The newest command of each kind and target is a key in the store. The first leader that knows the
target writes it, and every shard logs it, whether or not it knows the target. Each leader copies differences
to its log four times a second, and a controller admits no play until its log has matched once. A leader adds
the settings that only its log has, which migrates those of 0.2.0. `ingest` warns.

**Test:** `tests/integration/test_cluster_settings.py`; `SettingsApplyToANodeThatRegistersLater`.

**Cost:** Two new kinds of store keys, and four reads a second for each controller. Every shard now has an
event for each command.
