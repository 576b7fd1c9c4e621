# Bug 428: a server that was cut off deposes a healthy owner when the partition ends

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/replication/stale_takeover_stops_healthy_group.py`.
- **Cause:** its request fails, but its candidacy stays, and repeats `Fence` without checking the owner or the store again.
