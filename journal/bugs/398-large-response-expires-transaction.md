# Bug 398: a live transaction expires while a large response arrives or is decoded

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of delayed links.
- **Case:** `tests/cases/clients/large_result_expires_transaction.py`, `tests/cases/clients/slow_response_expires_live_transaction.py`.
- **Cause:** heartbeats for the new baton start only after the whole response, and the idle timer runs meanwhile.
