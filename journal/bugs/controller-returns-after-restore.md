# A controller of a lost site returned after a restore

**Finder.** The model tester of the operator's procedures, as a lead.

**Symptom.** A site with two stores and a controller was cut off, and the store was restored on other machines. When the
site returned, its controller went on leading the lost log. Both leaders commanded the nodes, an admitted play got no media,
and `status` listed no problem. That needs the controller's table to stay in the configuration, and its stores to keep
running: with the table deleted, or after a power loss of the site, one run each had no effect on the new cluster.

**Cause.** The procedure began with "stop every node", and said nothing of unreachable ones. Epochs fence leaders of one log only.

**Fix.** The procedure deletes the tables of unreachable stores and controllers, and `status` reports two logs. Behind that is a fence.
Each store has its creation time, and `restore` marks it. A marked store supersedes older ones: nodes ignore their commands, and their
controllers exit when a current one polls them, and leave a file that refuses the next start. Rejected:

- The newer store always wins. A controller that is started on an empty store by mistake would depose the real leader.
- A node keeps the first log that it meets. Each restart would choose at random, and an `ingest` could still reach the lost store.
- Nodes pass the news to the old controller. A stolen relay must not stop a controller, so only controllers sign and carry the notice.
- The old controller refuses requests instead of exiting. Every route, and the origins' reads of the catalog, would need the check.

Not fenced: a controller of 0.2.0, which states no store; one that returns before `restore` has run; and commands sent to a lost site that no current controller reaches.

**Test.** `tests/integration/test_lost_site.py`, `tests/node/superseded_store_test.cc`.

**Cost.** Each controller polls `/v1/leader` of each controller twice more a second, and reads one more key four times a second. Each command has about 14 more bytes.
The order of two stores depends on the controllers' clocks being right to within the lost store's age.
