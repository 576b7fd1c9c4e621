# Bug 491: a long schema change blocked a drain, a shutdown, a deletion or a restore in place

- **Status:** fixed.
- **Found by:** a model-run check of the promises.
- **Case:** `tests/cases/administration/schema_change_blocks_operator.py`.
- **Symptom:** for up to 6 h, each of these commands failed, and a shutdown ended at its timeout with status 1. Each attempt
  of the balancer to move the tenant blocked its new transactions for 8 to 21 s.
- **Cause:** `Handovers::quiesce` expired idle transactions, but only waited for a running request.
- **Fix:** while it is in the queue of the write lock, it cancels the running writes that outlast a grace period. That covers
  any long write, as under a raised `statement_timeout`.

  | Caller | Grace period | The client gets |
  |---|---|---|
  | Drain, shutdown | 30 s, the default statement timeout | `UNAVAILABLE` or `STREAM_EXPIRED`, which drivers repeat on the next owner. After a commit of the request, `SQLITE_INTERRUPT` |
  | Deletion, restore in place | 5 s | `SQLITE_INTERRUPT`. A repetition would run the migration that the operator is undoing |
  | Balancer, slow server | None is cancelled | The tenant is not offered, and a planned move ends before it blocks transactions |

  The period counts from the request's start, or from the caller's wait for the lock if that is earlier, so consecutive writes do not extend it.
- **Rejected:** the router could run the request again by itself. But it is often the stopping server, whose exit would then
  leave the client with an unknown outcome.
- **Cost:** a drain discards the work of a schema change, which a rolling restart can do once for each server. A write on a
  blocking thread takes one more mutex and allocation.
