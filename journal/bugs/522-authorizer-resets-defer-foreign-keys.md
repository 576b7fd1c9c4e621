# Bug 522: an authorizer reset a pending `defer_foreign_keys`

- **Status:** fixed.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** PHP's `SQLite3::exec('PRAGMA defer_foreign_keys = ON; BEGIN; ...')` failed on a foreign key that a file defers.
- **Cause:** the C library read the schema, and ran its guard, before the script's `BEGIN`. The end of either read's transaction reset the pragma.
- **Fix:** while the pragma is pending, a request ends after `BEGIN` or `SAVEPOINT`, so that the schema is read inside the transaction.
- **Other resets:** a query without a table ended the pragma through its guard, and now [has none](523-authorizer-makes-staged-write-conflict.md). A guard before a write ended it too, so that `RESTRICT` applied; the two now share a transaction. After its own read of the schema, the library sets the pragma again.
- **A missing reset:** in every driver, an empty transaction was never sent, and left the pragma on. Its end now queues `PRAGMA defer_foreign_keys = OFF`, which goes with the next request.
- **A regression:** the first fix of that sent `BEGIN` at once while the pragma was pending. The idle timeout then began before the first statement, which got `STREAM_EXPIRED` 5 s later.
- **A second regression:** the request with the queued reset still counted the pragma as pending, and so omitted the probe for temporary objects. If it dropped the last one, a failover gave `STATE_LOST`. Its state now lacks the pragma.
- **Tests:** `authorizer_resets_defer_foreign_keys.py`, `queued_reset_hides_dropped_temporary_table.py`, `authorizer_changes_results.py` and `deferral_makes_begin_expire.py`, in `tests/cases/clients/`.
