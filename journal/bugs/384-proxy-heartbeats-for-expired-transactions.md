# Bug 384: the proxy sends heartbeats for expired transactions

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the design.
- **Case:** `tests/cases/clients/proxy_sends_heartbeats_for_expired_transactions.py`.
- **Cause:** it sweeps its streams only when it stores another, and does not learn of an expiry.
