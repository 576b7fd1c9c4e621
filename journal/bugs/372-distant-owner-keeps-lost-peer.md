# Bug 372: a distant owner never replaces a lost peer

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of delayed links.
- **Case:** `tests/cases/replication/distant_owner_does_not_replace_lost_peer.py`.
- **Cause:** a candidate must answer within a fixed 100 ms.
