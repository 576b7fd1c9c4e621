# Bug 516: a transaction that was abandoned behind the proxy kept the write lock

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of restarts.
- **Symptom:** after a read-only cursor or a request with the application's key, an idle transaction did not expire, and other writes failed.
- **Cause:** the fix of bug 238 let a heartbeat restart the idle timeout of a stream whose last request announced none. The proxy sends such heartbeats.
- **Fix:** that rule is deleted. A stopping server sends a receipt heartbeat instead.
- **Test:** `tests/cases/clients/proxy_keeps_abandoned_transaction.py`.
