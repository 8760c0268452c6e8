# Added nodes were on no shared link

- **Finder:** the model tester of the operator's tools.
- **Symptom:** Two origins that were added as documented carried 29.7 Mb/s over a declared link of 20 Mb/s. Two added relays of 1 Gb/s added no capacity: 43 of 60 plays were refused on `site-0/uplink`.
- **Cause:** A leader derived the links, their members and the bounds of their probes from the configuration that it had read at its start.
- **Fix:** A node's hello states its configured rates, its site and the declared links that list it. The leader extends its layout with them, and shards
  announce their regions' ingress to each other, because the lowest one sizes the probes for all. After a change the estimates continue from the log, as after a takeover.
  A reload of the file was rejected: the procedure installs no file on the controllers.
- **Test:** `tests/controller/core/added_node_test.cc`.
- **Cost:** New fields in `NodeHello` and `ShareNotice`, which 0.2.0 ignores. After a change of the layout, plays wait for two probes (not measured).
