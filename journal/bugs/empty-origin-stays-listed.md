# An origin with an empty disk stayed listed for minutes

- **Finder:** The model tester of upgrades.
- **Symptom:** With 1,022 replicas missing, `status` counted 30, and streams were planned on that origin.
- **Cause:** Each title took one request and one transaction, behind the records of the copies.
- **Fix:** One request and one transaction correct up to 60 records.
- **Test:** `ReplicaReportTest`.
- **Cost:** The body of `POST /v1/origins/NAME/replicas` is now a sequence. No release has that route.
