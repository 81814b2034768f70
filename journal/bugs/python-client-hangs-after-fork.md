# The Python client hung in a forked process

**Found by:** an independent tester of the clients (a model).

**How it showed:** Without `sniffio`, some children that were forked during a request never returned.

**Cause:** httpcore tries to import that module in every request, and the fork copied its import lock.

**Fix:** If the module is absent, the client records that in `sys.modules`, so the import fails without a lock.

**Test:** `test_requests_do_not_search_for_an_absent_module`.

**Cost:** None. A fork during the very first request can still meet the lock of another lazy import.
