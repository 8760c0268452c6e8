# Updating the ledger on a second thread

## Problem

Adding and removing load series was 35% of an overloaded core thread, and evicted everything else
from its cache (core-thread-memory.md).
