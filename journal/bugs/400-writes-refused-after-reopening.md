# Bug 400: drivers' writes were refused for 2 s after a reopening

- **Status:** fixed.
- **Found by:** a model-run check of the core under faults.
- **Symptom:** after 2,048 keyed requests that changed no row, a new key was "too old".
- **Cause:** neither its time nor any position could decide it.
- **Fix:** the owner then searches the log for a first copy too (bug 309).
- **Test:** `tests/cases/replication/driver_writes_refused_after_reopening.py`.
