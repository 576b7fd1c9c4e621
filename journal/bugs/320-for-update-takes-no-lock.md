# Bug 320: SQLAlchemy's `with_for_update()` took no lock in an open transaction

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** with `autocommit=false`, or after `begin_nested()`, two workers selected and started the same job.
- **Cause:** the dialect took the lock only by its own `BEGIN IMMEDIATE`.
- **Fix:** in an open transaction it first runs `PRAGMA incremental_vacuum(1)`. That is a write which needs no table and changes no row or counter. Upgrading the queued `BEGIN` would save a request, but its failure would leave an `autocommit=False` connection outside a transaction.
- **Test:** `tests/cases/clients/for_update_takes_no_write_lock.py`, also with `--nested`.
- **Cost:** one more request for each such query in an open transaction.
