# A controller of a lost site returned after a restore

**Finder.** The model tester of the operator's procedures, as a lead.

**Symptom.** A site with two stores and a controller was cut off, and the store was restored on other machines. When the
site returned, its controller went on leading the lost log. Both leaders commanded the nodes, an admitted play got no media,
and `status` listed no problem. That needs the controller's table to stay in the configuration, and its stores to keep
running: with the table deleted, or after a power loss of the site, one run each had no effect on the new cluster.

**Cause.** The procedure began with "stop every node", and said nothing of unreachable ones. Epochs fence leaders of one log only.

**Fix.** Partial. The procedure now deletes the tables of unreachable stores and controllers, so that nodes do not connect to
them and the stores refuse them. `status` reports two healthy controllers of a shard that name different leaders for 5 s.
Nothing stops the returning controller if that step is omitted. Two automatic fences were considered and not built. If the
newer log won, a controller that is started on an empty store by mistake would depose the real leader. If a node kept
the first log that it met, each restart would choose at random, and an `ingest` could still reach the lost store.

**Test.** `tests/integration/test_lost_site.py`, with an expected failure for the fence.

**Cost.** Each controller polls `/v1/leader` of each controller twice more a second.
