# Bug 420: after a lost transaction, JDBC reported 0 rows for a committed `UPDATE`

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Symptom:** `sqlite3_total_changes` did not grow over the repeated `UPDATE`.
- **Cause:** the stream continued with the counters from before the transaction, and the library kept the total from inside it.
- **Fix:** those of bugs 321 and 339.
- **Test:** `tests/cases/clients/c_library_counts_no_changes_after_lost_transaction.py`.
