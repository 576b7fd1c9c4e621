# Bug 370: a move puts the standby in the owner's rack

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/move_puts_standby_in_owner_rack.py`.
- **Cause:** rebalancing ignores the target's location, and the target becomes the standby.
