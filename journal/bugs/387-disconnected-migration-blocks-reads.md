# Bug 387: a disconnect from a migration fails all reads of the tenant

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of transactions.
- **Case:** `tests/cases/clients/disconnected_migration_blocks_all_reads.py`.
- **Cause:** after its first commit a request ignores its caller, and reads wait for its end.
