# Bug 11: a lost log record or manifest was taken for the end of the log or a deletion

**Found by** a model-run check of the known issues and of the cluster.

**Cases:** `tests/cases/object_store/lost_log_record_is_sealed_over.py`, `tests/cases/object_store/missing_manifest_releases_unshipped_commits.py`.

**Symptom.** A server sealed the slot of a lost record although later ones existed, and `verify` then passed. A manifest that was missing for a moment made restarted members drop their unshipped commits.

**Cause.** Servers looked for later records only within one window of reads, and a standby sealed without reading at all. `TenantNotFound` counted as a seal.

**Fix.** `Log::catch_up`, through which every reader passes, lists the log beside its reads, and reads the records after a free slot for proof. It also uses what members report as stored, and the position of any known route. A volume whose synced state is ahead of the log's current epoch fails to open. A seal follows such a read unless both peers have promised. Entries are released only on a manifest or log that shows a later epoch. Likewise, a server whose write-ahead log mark was missing for a moment fails to start, rather than replace it with that of a new log.

Listing beside the seal would save a round trip, but leaves a seal in the hole, which a follower that is behind would accept.

**What stays undetected.** A log that has lost its last records equals, object for object, the log from before they were written. The same holds if the only later records were sent while the lost one was in flight, since a failed owner leaves such a gap too. If no server that saw them is asked and no local file has them, nothing tells the two apart. A read that ended up to 500 ms before the seal counts, so a record that is written, followed by others and lost within that time can be sealed over too; any check before a write has such a window.

**Tests.** `lost_records_beyond_any_window_fail_a_new_reader_and_a_follower` and `lost_last_record_fails_a_reader_that_knows_a_peers_progress` in `crates/pagefill-storage/tests/storage/log.rs`; `standby_does_not_seal_the_slot_of_a_lost_record` and `missing_manifest_does_not_release_unshipped_commits` in `crates/pagefill-cluster/tests/recovery.rs`; `disk_that_is_ahead_of_the_log_proves_a_lost_record`; `mark_that_was_absent_at_the_start_is_not_replaced_by_that_of_a_new_log`.

**Cost.** One listing for each read of the log's end; a cold open saves one GET for it. One more round trip to the store for a handover and for a takeover whose seal carries no write, which includes every `replicated` one.
