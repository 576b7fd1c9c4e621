# Bug 342: the loss of the last log records reverted a tenant although its disks were intact

- **Status:** fixed while a disk remains. Open with `--wipe-disks`, where no fix is possible at this level.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** three servers crashed just after five commits, and the store lost three records. The tenant opened with two rows.
- **Cause:** the only local proof of a record was the presence file, which a sync writes seconds later.
- **Fix:** an owner appends the log's end to `DATA_DIR/log-ends` between a record's PUT and its acknowledgement, and other readers do so in the background. An open uses that end as a proof. A successor that is not a current standby first asks the restarted members for theirs, with the new peer request `ReadLogEnd`, which `0059abb1` refuses. An end names an epoch's nonce, so it says nothing about another bucket.
- **Tests:** `recovery::no_server_seals_the_slot_of_a_last_record_that_the_restarted_owner_has_seen`, through each of four servers, and `tests/cases/backup/lost_last_records_revert_tenant.py`.
- **Cost:** one unsynced append on a blocking thread for each record. A commit waits for it for at most 20 ms, and not at all while the disk is stalled. A takeover from a restarted group takes one more LAN round trip. Neither was timed.
- **Limits:** a sync would add a disk's latency to each commit, so a power loss can lose the last appends. A takeover does not wait for a member that is still down. `verify` reads only the bucket.
- **Going on after the error:** `fork --txid` takes the last state before the gap.

## Without any disk

After the loss of every disk and of the last records, each surviving byte equals that of a run in which those commits were never sent. That run must open, as the `bucket` level survives the loss of every disk. So no program can refuse the one and open the other. A second object for each commit only moves the argument to the loss of both, and doubles the bill. The case with `--wipe-disks` is the expected failure.
