# Bug 401: a write that reopens a tenant takes four round trips

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/reopening_write_takes_four_round_trips.py`.
- **Cause:** only a peer's seal carries a commit, and a closed tenant has no peers.
