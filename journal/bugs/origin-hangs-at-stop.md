# An origin hung when it was stopped just after its start

- **Finder:** `test_takedown_after_two_losses.py`, which waited for an origin's exit in one of three runs of the suite.
- **Cause:** The workers were destroyed before the controller link. A connection's first command lists the revoked nodes, so it posted to a destroyed worker, and waited on its freed mutex.
- **Fix:** The origin stops its link and its HTTP listener first, as a relay does. No test forces that order of events.
