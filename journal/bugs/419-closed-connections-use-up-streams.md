# Bug 419: closed connections used up a tenant's streams

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Symptom:** after 256 closed connections that had dropped a temporary table, or set `defer_foreign_keys` or `auto_vacuum`, transactions failed with `OVERLOADED`.
- **Cause:** the server keeps a connection that was ever modified, but the client closed a stream only while it had state to restore.
- **Fix:** the client also closes a stream that has ever had such a statement.
- **Test:** `tests/cases/clients/closed_connections_exhaust_streams.py`.
- **Cost:** one request when such a connection closes.
