# A revision from a wrong clock hid a title's later changes from the origins

- **Finder:** The model that reviewed the code.
- **Symptom:** After the loss of the store without a restore, origins ignored the new records of a title whose old
  revision was in the future. A later restore would have brought the old state back.
- **Cause:** Only the wall clock ordered the revisions of two stores.
- **Fix:** An origin reports a logged revision that is above the record's, and the controller raises the record above
  it, unless the record is an unchanged result of a restore.
- **Test:** `PublicationOrderTest.AFutureRevisionOfALostStoreDoesNotHideLaterChanges`.
- **Cost:** One new field in `ReplicaReport`.
