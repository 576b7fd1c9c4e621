# Bug 439: nothing fences the original cluster after a disaster recovery

- **Status:** open; tried and failed. No fix is possible unless an outage of the backup stops production.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** a cluster that still runs on the original bucket acknowledges writes that the recovered one lacks. `tests/cases/backup/original_cluster_outlives_recovery.py` is the expected failure.
- **Argument:** a recovery is for an original bucket that cannot be reached, so no message gets to the original cluster. That cluster sees the same as when `copy` or the second bucket has failed, and must go on then. It could hold a lease in the second bucket, but an outage of the backup would then stop production.
- **Tried:** a prototype in which the original's server reads the copy's settings four times a second, and exits once a server has started on the copy. The recovered server waits 3 s before it serves. With a lease, the original also exits after 2 s without an answer. Each cell is one run of real processes:

  | The original's link to the copy | Without a lease | With a lease |
  |---|---|---|
  | Works, and a recovery starts | Fenced | Not run |
  | Is cut, and a recovery starts | **An acknowledged row is lost** | Fenced |
  | Is cut, with no recovery | Serves | **Production stops** |

  The original sees the same in the last two rows, so no rule passes both. The prototype was removed.
- **Rejected:** fencing the original whenever it can be reached. A server that was started on the copy by mistake would then stop production, and the recovered cluster would need the original's credentials.
- **Also rejected:** refusing to start on a copy while the original's servers answer. They also answer when their bucket is lost, which is the disaster, and they are silent in the partition that causes this bug.
- **Bucket replication** yields a bucket that has lost objects. That gives errors, except for the last log records, as in [bug 342](342-lost-last-records-revert-tenant.md#without-any-disk).
- **A lifecycle rule** deletes objects behind the servers' backs, which gives errors too. The permissions that the manual asks for cannot read a bucket's rules, and a rule can be added at any time.
