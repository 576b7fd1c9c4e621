# Bug 478: at the connection limit, a burst of new connections was evicted

- **Status:** fixed before any release had it.
- **Found by:** a model-run check of failover.
- **Symptom:** 47 of 60 new connections closed without a response, while 290 idle ones stayed.
- **Cause:** [bug 470's fix](470-idle-connections-take-all-descriptors.md) evicts from the largest group. Connections whose request is not read yet form one.
- **Fix:** the newest of those, up to a quarter of the table, are not counted.
- **Tests:** `burst_of_new_connections_evicts_idle_ones`, `tests/cases/overload/connection_burst_is_evicted.py`.
