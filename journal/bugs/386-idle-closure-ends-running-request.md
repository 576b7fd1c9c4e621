# Bug 386: an idle closure restarts a running request, or fails a restore

- **Status:** fixed.
- **Found by:** a model-run check of histories and of the operator's tools.
- **Cases:** `idle_closure_restarts_running_request.py` and `idle_closure_fails_restore_in_place.py` in `tests/cases/replication`.
- **Symptom:** a request or a restore in place that outlasted `--tenant-idle-timeout` never succeeded.
- **Cause:** the closure counted arrivals. Only some operations held the tenant open while they ran.
- **Fix:** every read, write, restore and deletion holds `keep_active`, which also keeps a replica without a role open. The count of arrivals no longer decides. A commit that is not durable keeps the tenant open after its request has ended.
- **Cost:** a reference count, a clock reading and a short lock for each request; not measured.
