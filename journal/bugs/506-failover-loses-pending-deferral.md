# Bug 506: a failover lost a pending `defer_foreign_keys`

- **Status:** fixed.
- **Found by:** a model-run check of the promises.
- **Symptom:** after the pragma and a failover, a violation in the next transaction failed its statement. A transaction that had begun with the pragma was not replayed.
- **Cause:** the client did not record that setting, since SQLite resets it by itself.
- **Fix:** while it is on outside a transaction, each request reads it back, and a new stream or a replay gets it like any other setting.
- **Test:** `pending_defer_foreign_keys_survives_a_failover_and_lasts_for_one_transaction`.
