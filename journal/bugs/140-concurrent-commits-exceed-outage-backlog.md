# Bug 140: concurrent writers passed the backlog limit of a store outage

- **Found by:** a model-run check of the core.
- **Cases:** `tests/cases/object_store/concurrent_commits_exceed_outage_backlog.py`.
- **Symptom:** 300 MB were acknowledged while the store was down. The third commit began with 200 MB unshipped.
- **Cause:** the limit of 128 MiB counted only entries, not the commits that waited for theirs, and only once the oldest was durable.
- **Fix:** in an outage, a commit counts from before it releases the write lock. An entry with requests past the limit, which were admitted before the outage was detected, waits for the store.
- **Tests:** `group_health::backlog_limit_counts_commits_that_wait_for_their_entry`.
- **Cost:** none measured.
