# Bug 368: returned servers become the standby of twice as many tenants

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/replication/returned_servers_inherit_twice_as_many.py`.
- **Cause:** placement adds owned and standby tenants, so an empty server wins until it has twice the mean of standby roles.
