# Bug 430: a `DELETE` trigger stored data beyond the size quota

- **Status:** fixed.
- **Found by:** a model-run check of the quotas.
- **Symptom:** a trigger's inserts filled 1.5 times the quota, and more on a tenant that was already over it.
- **Cause:** a transaction of only `DELETE`s may exceed the quota, because full-text indexes record deletions by appending.
  Its triggers shared that exemption.
- **Fix:** the authorizer ends the exemption when it sees a trigger's `INSERT` or `UPDATE`. It is restored if each such write
  is FTS5's `'delete'` command, which external-content tables need.
- **Rejected:** the update hook misses `WITHOUT ROWID` tables. The trace hook skips a trigger's first step after a recompilation.
- **Tried and removed:** a limit on the used pages. The quota limits the file, so pages that full-text deletes have added beyond
  it can be freed and then filled. That limit prevented this, but also refused every reuse of free pages after an operator
  had lowered the quota, which `tenant_over_quota_can_do_everything_but_grow` requires.
- **Tests:** `tests/cases/administration/delete_trigger_exceeds_quota.py`;
  `delete_may_exceed_the_quota_only_if_its_triggers_store_nothing` in `crates/pagefill-sql/tests/session/dialect.rs`;
  `deletes_may_exceed_the_quota_unless_they_store_data` in `crates/pagefill/tests/cli/usage.rs`.
- **Cost:** a `DELETE` whose triggers write is compiled for each run. On a full tenant it fails if it needs a new page, until the trigger is dropped.
