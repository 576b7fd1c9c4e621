# Bug 360: a purged tenant's database stays on a former standby

- **Status:** fixed, except in the write-ahead log.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/administration/purged_tenant_stays_on_standby_disk.py`.
- **Symptom:** after `delete` and `purge` of a closed tenant, its former standby kept every row, for up to 30 days.
- **Cause:** only an open replica deleted its files. The cleanup spares a closed tenant's last group, and a deleted tenant's route looks the same.
- **Fix:** the bucket decides, and not a route. A server deletes a directory without a replica if the manifest is not active, or if the name was reused and the live tenant does not descend from the files. It checks at its start, every 10 minutes, and when a purge sends `EraseFiles` to every member. A missing or unreadable manifest deletes nothing.
- **Tests:** `purge_deletes_the_files_on_every_server` and `files_of_a_deleted_tenant_are_deleted_without_a_message` in `crates/pagefill-cluster/tests/cluster/closed_tenant.rs`.
- **Cost:** one GET every 10 minutes for each directory of a closed tenant, and one message to each member for each purge. Servers of `0059abb1` keep their files until they are upgraded.
- **Open:** [bug 440](440-purged-rows-stay-in-write-ahead-log.md).
