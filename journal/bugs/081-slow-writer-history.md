# Bug 81: a tenant that writes rarely kept expired history

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/slow_writer_history_never_expires.py`.

## Symptom

With one commit every 12 hours, a row that had been deleted for 15 days was still restorable.

## Cause

A restore point expires with the point after it, and a point was added only every 256 txids or 2 MiB.

## Fix

The floor also becomes a point when the state that replaces it is an hour or more after the last point.

## Tests

`crates/pagefill-storage/tests/storage/restore_points.rs`: `history_of_a_tenant_that_writes_rarely_expires_on_time`. The case now repeats a request after each shift of the store's date, because the clock follows a shift only after 8 replies ([bug 30](030-early-expiry.md)).

## Cost

Such a tenant keeps up to one more point, with its small layers, for each hour of the retention, and at most 32.
