# Bug 80: purged data stayed in the bucket or in the copy

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/copy_stopped_keeps_purged_tenant.py`, `tests/cases/backup/purge_keeps_layers_of_own_pin.py`, `tests/cases/backup/purge_leaves_late_layer.py`, `tests/cases/administration/repeated_purge_of_reused_name_fails.py`.

## Symptom

Layers stayed after `purge` if their upload was in flight, if the name had a pin on itself, or if a failed purge of a reused name was repeated. In the copy they stayed if `copy` was stopped before its deletions.

## Cause

`purge` listed layers once, judged pins before it dropped the deleted tenants, and recognized a repetition only on a tombstone. `copy` collected only the tenants that had changed in the same round.

## Fix

`purge` drops the deleted tenants before it judges pins, and takes an open sweep request on a reused name for an unfinished purge. Its server then lists the layers again at growing intervals for four minutes; after that, or if the server dies, the repair of listings finds a late layer for a day. `copy` requests a sweep before it changes a tenant, and collects every name with an open request.

## Tests

`crates/pagefill-storage/tests/storage/deletion.rs`: `upload_that_arrives_after_a_purge_is_deleted`, `purge_releases_the_pin_of_a_name_on_its_own_layers`, `interrupted_purge_of_a_reused_name_can_be_repeated`. `crates/pagefill-storage/tests/storage/copy_faults.rs`: `purge_is_finished_after_a_round_that_stopped_before_its_deletions`.

## Cost

A purge takes three more round trips and eight listings. In `copy`, a name with a retained deleted tenant costs about 10 requests in each round.
