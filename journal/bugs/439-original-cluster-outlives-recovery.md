# Bug 439: nothing fences the original cluster after a disaster recovery

- **Status:** open. No fix is possible without giving up the recovery.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** a cluster that still runs on the original bucket acknowledges writes that the recovered one lacks. `tests/cases/backup/original_cluster_outlives_recovery.py` is the expected failure.
- **Argument:** a recovery is for an original bucket that cannot be reached, so no message gets to the original cluster. That cluster sees the same as when `copy` or the second bucket has failed, and must go on then. It could hold a lease in the second bucket, but an outage of the backup would then stop production.
- **Rejected:** fencing the original whenever it can be reached. A server that was started on the copy by mistake would then stop production, and the recovered cluster would need the original's credentials.
- **Also rejected:** refusing to start on a copy while the original's servers answer. They also answer when their bucket is lost, which is the disaster, and they are silent in the partition that causes this bug.
- **Bucket replication** yields a bucket that has lost objects. That gives errors, except for the last log records, as in [bug 342](342-lost-last-records-revert-tenant.md#without-any-disk).
- **A lifecycle rule** deletes objects behind the servers' backs, which gives errors too. The permissions that the manual asks for cannot read a bucket's rules, and a rule can be added at any time.
