# Bug 72: in a store outage, a short stall or a large commit stopped a `replicated` tenant

**Found by** a model-run check of replica groups.

**Cases:** `tests/cases/object_store/short_stall_in_store_outage_stops_tenant.py`, `tests/cases/object_store/large_commit_stops_tenant_in_store_outage.py`, `tests/cases/object_store/outage_backlog_exceeds_128_mib.py`, `tests/cases/object_store/outage_record_is_unreadable_on_slow_link.py`.

**Symptom.** After a pause of 300 ms on the owner, or one commit of 5 MB, every request failed until the store returned.

**Cause.** A takeover fenced the group before it knew that its seal could be stored, and an owner's change of its group stopped its commits in the same way. An entry over 4 MiB was uploaded before it was announced, inside the one commit loop.

**Fix.** Before it ends a replicated epoch, a server waits until the store takes a test write, from itself or from a peer to which it can pass the tenant. It then checks again that the change is due. Asking for a live lease instead would miss the first 1.8 s of an outage, and stop every failover when only the lease's prefix fails. While the store is down, an entry of up to 128 MiB travels with its pages, as a small one does.

That first caused two bugs, which a model-run check of the fix found. The backlog limit left the oldest entry out, so 360 MB were acknowledged; it now counts all. A record of 100 MB could not be read within the 10 s of a GET on a slow link; the timeout of a whole-object read now starts again whenever an attempt gets further than any before it.

A larger transaction exceeds the backlog limit by itself, and still waits for the store.

**Tests.** `stalled_member_does_not_end_a_replicated_epoch_in_a_store_outage` and `large_commit_in_a_store_outage_is_durable_on_the_members` in `crates/pagefill-cluster/tests/group_health.rs`; `backlog_limit_counts_the_oldest_unshipped_commit`; `foreground_read_of_a_large_object_has_no_timeout_while_its_bytes_arrive`.

**Cost.** One test write for each takeover or change of a replicated group. A standby sends it beside the read of the log's end that bug 11 added; any other server pays one more round trip. A log record from an outage can be as large as its transaction, and a cold open reads it whole until it is merged.
