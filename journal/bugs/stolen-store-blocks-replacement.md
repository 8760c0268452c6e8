# A stolen store that still ran blocked its replacement

**Finder.** The model tester of the operator's procedures, as a lead.

**Symptom.** The new store waited for as long as the former machine answered. The documented order, which restarted the
other stores first, left the store without a quorum until the replacement ran.

**Cause.** A joining member removed only silent members, and did not consult the revocation list.

**Fix.** It makes a TLS handshake with the former member, and counts it as stopped if the certificate's serial number is
revoked. The documents now give one order: reload the other stores, start the replacement, and then restart them.

**Test.** `tests/integration/test_host_replacement.py`.

**Cost.** One handshake for each former member at a join. Without `revocation_file`, the former machine must still be
stopped.
