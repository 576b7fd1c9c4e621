# Bug 388: one abandoned write stalls or fails every other client of a proxy or driver

- **Status:** fixed.
- **Found by:** model-run checks of the core on real links, and of suspected bugs.
- **Symptom:** late in a store outage, one cancelled write made every read of its process fail, for up to 10 minutes. Without any fault, a client of the proxy that disconnects from an `INSERT` and a long query delays the proxy's other reads until that query ends.
- **Cause:** every request waits for the settlement of an abandoned write. Its record was refused like any write, and the client kept waiting after the write's deadline. A settlement also waits for the running copy.
- **Fix:** a backlog does not refuse a settlement's record, and the wait ends 2 s after the deadline. A driver behind the proxy does not wait for the proxy's settlements. A settlement that has waited 250 ms for a running copy cancels its remaining statements, as in bug 387. The copy's commits stay; without any, it fails whole with a retryable error, and the protocol is unchanged.
- **Cost:** the other clients still wait for those 250 ms, since the one that disconnected may read on any stream. A script of Knex whose connection is lost ends then too.
- **Test:** `tests/cases/clients/cancelled_write_fails_reads_in_store_outage.py`, in both variants. `proxy_disconnect_stalls_other_clients.py`, `settlement_stops_the_statements_after_a_commit`, and `copy_that_its_settlement_stops_before_a_commit_is_not_applied`.
