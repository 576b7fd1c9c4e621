# Bug 369: `replicated` groups never return to a recovered zone

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/replicated_groups_never_return_to_zone.py`.
- **Cause:** the check of the store restarts the search for peers, and has expired by the next search.
