# Bug 459: a driver behind the proxy did not replay an idle transaction

- **Status:** fixed.
- **Found by:** a model-run check of writes.
- **Symptom:** after a failover, a transaction that had been idle for 0.5 s got `STREAM_EXPIRED`.
- **Cause:** the driver told a failover from an idle timeout by a changed route, which the proxy removes.
- **Fix:** a later epoch in `Pagefill-Position` also counts as a failover. A response to a read-only cursor has no position, so behind the proxy such a cursor can still report the loss after a pause.
- **Test:** `tests/cases/clients/driver_behind_proxy_loses_transaction.py`.
