# The `store` supervisor kept the memory of its check of etcd's files

- **Finder:** a model's [last soak for 0.3.0](../final-soak.md#the-last-run).
- **Symptom:** When its etcd exited, a supervisor's resident memory stepped from 12 to 100 MiB and stayed there. A restarted supervisor had 10 to 34 MiB, differently at each start.
- **Cause:** The supervisor loads the keys and the log of a stopped etcd to check them. It frees them afterwards, but tcmalloc kept the pages.
- **Fix:** `store` runs the controller's thread that returns free pages each second.
- **Test:** `test_store_memory.py`. After a check of 16 MiB of keys, the supervisor stayed at 55 MiB of anonymous memory; it now returns to 6 to 8 MiB. The soak was not repeated.
- **Cost:** One more thread in each supervisor. The peak during the check is unchanged.
