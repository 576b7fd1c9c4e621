# Bug 457: a reported loss of records became a silent revert in a partition

- **Status:** fixed.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/backup/partition_reverts_tenant_with_lost_records.py`.
- **Symptom:** all three servers had failed SQL with the gap. The witness was then cut off, took over, and served 2 of 5 rows.
- **Cause:** the proof was only on the disks of the other two, and a takeover does not wait for a server that does not answer.
- **Fix:** a server that finds a gap in an open or a takeover stores the proof in its `log-ends`, and sends it to the group in the new message `RecordLogEnd` before it reports the error. Each member stores it too. Servers of `0059abb1` do not.
- **Cost:** two messages, awaited for at most 1 s, for each open or takeover that finds a gap.

## Servers outside the group

- **Symptom:** with `--outsider`, a server that had neither the proof nor a peer took over.
- **Fix:** the server that finds a gap also stores its proof in the log, as a commit without a layer in a slot that no owner reaches. Every reader already lists the log and takes such a record's `durable_slot_count`, or its later epoch, as a proof. So `verify`, `restore` and `copy` fail too, and the format is unchanged. If the lost records return, it proves nothing beyond them.
- **Test:** `recovery::reported_loss_of_a_last_record_outlives_every_disk_until_the_record_returns`.
- **Cost:** one PUT for each open or takeover that finds a gap. Other takeovers send no more requests.
- **Limit:** before any server has found the gap, one that reaches no disk with the proof sees exactly what it would [after the loss of those disks](342-lost-last-records-revert-tenant.md#without-any-disk), and must open the tenant.
- **Expected failure:** the case with `--undetected`.
