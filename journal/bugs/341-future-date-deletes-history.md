# Bug 341: a wrong `Date` from the store deleted restore points and deleted tenants

- **Status:** fixed, with the limits below.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** after 15 s with a `Date` 25 hours ahead, a restore point and a deleted tenant that were seconds old were gone. A `revoke` in that time refused new tokens for 25 hours.
- **Cause:** every expiry trusted the store's clock alone. A `Date` in the past did the same harm: collection "corrected" the restore points to it, and a deletion was dated by it.
- **Fix:** `Store::get_time_bounds` gives the earlier and the later of the store's clock and the host's. Restore points, deleted tenants, pending imports, usage records, revocations and shipping notices expire by the earlier. A retention starts at the later, and only a time after that is corrected. `revoke` is refused while the store is over 15 minutes ahead of the host, which S3 would not serve. One reply that agrees with the host ends a wrong `Date`; an idle server had needed over 5 s for eight.
- **Tests:** `restore_points::wrong_date_of_the_store_expires_nothing`, in both directions, and `tests/cases/backup/future_date_deletes_history.py`. Three cases that aged a tenant through `Date` alone now shift the host's clock too.
- **Cost:** a server whose clock is behind keeps data longer by that much, and beyond 15 minutes cannot revoke.
- **Limits:** [bug 455](455-past-date-expires-restore-points.md) has that of changes under a past `Date`, and [bug 449](449-past-date-defeats-revocation.md) that of revocations. Idempotency keys still expire by the store's clock alone.
