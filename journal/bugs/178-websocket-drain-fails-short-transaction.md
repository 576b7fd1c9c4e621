# Bug 178: a graceful restart failed short transactions on a WebSocket

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/websocket_drain_fails_short_transaction.py`.
- **Symptom:** two tasks ran transactions with a pause of 0.4 s on one WebSocket. After SIGTERM of its server, one or both
  failed with `HRANA_PROTO_ERROR`, at ages of 0.7 to 2.7 s.
- **Cause:** the drain's 5 s counted from its own start, as a handover's did before bug 130. A silent transaction
  released the other task's response, so the tasks went on until that limit.
- **Fix:** the 5 s count from the start of the latest transaction, up to 18 s in all. Held responses are released only in
  the first 5 s, so each task then stops after its COMMIT.
- **Tests:** `websocket_shutdown::transaction_that_begins_during_the_drain_gets_five_seconds` and
  `drain_ends_although_transactions_keep_beginning`.
- **Cost:** a WebSocket's drain can take 20 s, where it was 7 s. A transaction that still awaits another stream's response
  after the first 5 s fails, as it did.
