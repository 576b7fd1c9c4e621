# Bug 5: a retained large commit that spans a group change was deleted or not copied

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/undelete_loses_large_commit.py`, `tests/cases/backup/undeleted_tenant_loses_restore_points.py`, `tests/cases/backup/copy_omits_large_commit_of_deleted_tenant.py`.

## Symptom

After `delete`, a sweep removed the layer of a large commit and `undelete` gave an unreadable tenant. `copy` left the same layer out, and an undeleted tenant's collection deleted it.

## Cause

A large commit's layer has the epoch in which its upload began, which can precede the epoch of its record. `Reachability` began the span of a deleted tenant, and of an undeleted tenant's earlier history, at the epoch of the first restore point.

## Fix

Every span begins at the first epoch of the tenant that wrote it. The manifest does not store that for deleted tenants, but `history` shows it: the epoch after a deletion has no seal, so each tenant is one run of sealed epochs. If `history` has dropped the start of the run, the span begins at epoch 0. Beginning every span at epoch 0 was rejected, as it would keep a purged tenant's commits for as long as a later tenant of the name is retained.

## Tests

`crates/pagefill-storage/tests/storage/deletion.rs`: `large_commit_that_spans_epochs_survives_deletion_copy_and_undeletion`. `expired_tenant_loses_its_large_commits_while_a_later_one_is_retained` guards against keeping too much.

## Cost

None. No format changes.
