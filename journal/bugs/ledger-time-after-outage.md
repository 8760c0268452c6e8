# A relay's ledger time stayed ahead after an outage

**Finder:** The model tester of the clients' record.

**Symptom:** The controllers and origins were down for minutes, and the relays returned after the origins. The
relays then answered 403 to every new media URL for good. After a shorter outage, the next takeover moved the
ledger time by its length, so the reservations made since lay in the past and a link was overbooked by 87%.

**Cause:** The ledger time stands still while no controller runs, and a leader adopts a node's later time only
at its start. A node's estimate never went back, so the next leader adopted it.

**Fix:** A node whose time is over 3 s ahead of its leader's for a second takes the leader's. A controller
that has followed a running leader adopts no such jump. The streams of a relay that returns with a later time
are replanned from their reported positions, because they have played through the outage.

**Test:** `tests/node/ledger_time_test.cc`; `tests/controller/core/ledger_time_test.cc`.

**Cost:** For a second after it returns, such a relay still refuses new URLs, and its streams are ahead of
their reservations until the replanning. A relay of 0.2.0 keeps its time until it restarts.
