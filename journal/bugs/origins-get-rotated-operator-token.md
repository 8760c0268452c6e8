# Origins got the new operator token when it was rotated with a flat secret

**Finder.** The model tester of the operator's procedures, as a lead.

**Symptom.** After the upgrade steps from 0.1.1, the origins' files had held the operator token that was now in use.

**Cause.** An origin's directory got every value of the token while any accepted secret was flat.

**Fix.** Once the flat secret has a successor, origins get no next token, and from its step 2 their token stays as it
is. They need the new token only if it is used while the flat secret is, so `rotate` refuses the token's step 2 between
the secret's steps 1 and 2. Refusing every joint rotation was rejected, because 0.2.0 documents it.

**Test.** `tests/integration/test_rotation_steps.py`; `test_credential_upgrade.py` covers the service during the steps.

**Cost.** A script that takes step 2 of the token before that of a flat secret must swap the two commands.
