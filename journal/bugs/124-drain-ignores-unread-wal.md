# Bug 124: `drain` succeeds for a server whose log was unread at its start

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/replication/drain_ignores_unread_wal.py`.
- **Symptom:** The retired server held the only copy of 19 acknowledged rows. `--unmounted` shows the same. With `--idle`, retiring three restarted members closes the tenant until `accept-data-loss`.
- **Cause:** `list_dependent_epochs` ignores an unread log, the mark's missing logs, and replicated epochs of an earlier process that hold no entry.
- **Fix:** only the bucket knows the groups of an earlier process. A server that has run before now reads each tenant's log, asks for a successor to every replicated epoch that names its node id, and fails the drain if one remains after 20 s or a log cannot be read.
- **Tests:** `drain_fails_while_a_log_that_was_not_mounted_has_the_only_copy_of_commits` in `crates/pagefill-cluster/tests/group_health.rs`.
- **Cost:** such a drain opens the log of every tenant in the cluster, 32 at a time, after it has moved its tenants. A damaged log of any tenant fails it. A shutdown does not read the logs.
