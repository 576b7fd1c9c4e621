# Bug 388: one abandoned write stalls or fails every other client of a proxy or driver

- **Status:** fixed in a store outage. Open for a pipeline that has committed and is still running.
- **Found by:** model-run checks of the core on real links, and of suspected bugs.
- **Symptom:** late in a store outage, one cancelled write made every read of its process fail, for up to 10 minutes. Without any fault, a client of the proxy that disconnects from an `INSERT` and a long query delays the proxy's other reads until that query ends.
- **Cause:** every request waits for the settlement of an abandoned write. Its record was refused like any write, and the client kept waiting after the write's deadline. A settlement also waits for the running copy.
- **Fix:** a backlog does not refuse a settlement's record, and the wait ends 2 s after the deadline. A driver behind the proxy does not wait for the proxy's settlements. The rest needs a settlement to stop the pipeline's remaining statements, as bug 387 does for a disconnect.
- **Test:** `tests/cases/clients/cancelled_write_fails_reads_in_store_outage.py`, in both variants. `proxy_disconnect_stalls_other_clients.py` is an expected failure.
