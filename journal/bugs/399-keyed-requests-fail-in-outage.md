# Bug 399: keyed requests fail in a store outage at `replicated`

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/keyed_requests_fail_in_store_outage.py`.
- **Cause:** the first application's key loads the archives from the store.
