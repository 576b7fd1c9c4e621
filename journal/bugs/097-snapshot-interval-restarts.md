# Bug 97: every change of owner restarted `--snapshot-interval`

- **Found by:** a model-run check of the core.
- **Cases:** `tests/cases/backup/owner_change_restarts_snapshot_interval.py`.

## Symptom

A cluster that restarted more often than the interval, by default a week, never took a periodic snapshot.

## Cause

The interval counted from the start of the ownership. A snapshot that failed also waited for another whole interval.

## Fix

The owner reads the snapshot's `Last-Modified`, first after a random delay of about a quarter of the interval and at most 15 minutes. A failure is retried after the same delay.

## Tests

`crates/pagefill/tests/cli/retention.rs`: `snapshot_interval_continues_through_restarts`.

## Cost

One listing for each new owner of a tenant that has change files. After the upgrade, tenants with an overdue snapshot take one within 15 minutes.
