# Bug 30: restore points expired early

- **Found by:** a model-run check of the bucket's clock and of upgrades.
- **Cases:** `tests/cases/upgrade/upgrade_hour_skipped_after_new_fork.py`, `tests/cases/backup/wrong_date_deletes_restore_points.py`.

## Symptom

One reply with a wrong `Date` made a collection delete restore points or a deleted tenant. Separately, a fork that preceded the upgrade from 0.1.0 cancelled the hour in which nothing expires.

## Cause

`StoreClock` followed each single reply, without a bound. `is_upgraded_bucket` looked only at the format version of the first tenant's manifest, which a fork rewrites.

## Fix

After its first reply, the clock steps by more than a second only when 8 replies in a row agree on the new time. A collection that finds the clock disputed sends requests until it is confirmed or refuted. Bounding the step by the server's own clock was rejected, because the store's clock exists to replace that one. A bucket without a retention counts as upgraded if a server has owned any of its tenants.

## Tests

`crates/pagefill-store/src/clock.rs`: `large_step_needs_consecutive_replies_that_agree`. `crates/pagefill-storage/tests/storage/settings.rs`: `bucket_that_was_served_without_settings_has_an_hour_without_expiry`.

## Cost

A real step of the store's clock, or the resumption of a suspended host, takes 8 replies to show. A store whose replies are all wrong is still believed. The first servers of a new cluster read two objects for each imported tenant.
