# Bug 361: a closed tenant keeps expired data in the bucket

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/backup/closed_tenant_keeps_expired_layers.py`.
- **Symptom:** 8 hours after their expiry, about 140 of 150 deleted rows were in layers that no restore point named. Key archives stayed too.
- **Cause:** a tenant closes before its owner's first collection. `collect_closed_tenant` spared every layer of the last owner's epoch, as [that owner might publish it](004-collection-deletes-running-snapshot.md), and listed nothing unless a restore point expired.
- **Fix:** if the floor is in an epoch without an owner, the collection raises `writer_epoch` to it in its compare-and-swap. That fences earlier owners as a successor does, so their unlisted layers are final. Otherwise it requests an owner for such layers. A server skips the listings only for a revision that it has itself found clean, so a failed deletion is repeated, and the garbage that `0059abb1` left is found. A closure collects if a state has expired. An owner repeats its collection while key archives remain.
- **Options:** a flag in the manifest would survive restarts, but needs a new format, and misses existing garbage. Listing every closed tenant every hour costs three LISTs each time.
- **Tests:** `released_tenant_loses_the_layers_that_its_last_owner_replaced` and `collection_of_a_released_tenant_fences_the_jobs_of_its_last_owner` in `crates/pagefill-storage/tests/storage/deletion.rs`; releases in the random schedules of `model.rs`; `replaced_layers_and_key_archives_of_a_closed_tenant_expire` in `crates/pagefill-cluster/tests/cluster/closed_tenant.rs`.
- **Cost:** one PUT and about three LISTs for each closed tenant after it changes, and after a restart of the server that collects it.
