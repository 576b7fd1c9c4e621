# Bug 124: `drain` succeeds for a server whose log was unread at its start

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/groups/drain_ignores_unread_wal.py`, an expected failure.
- **Symptom:** The retired server held the only copy of 19 acknowledged rows. `--unmounted` shows the same. With `--idle`, retiring three restarted members closes the tenant until `accept-data-loss`.
- **Cause:** `list_dependent_epochs` ignores an unread log, the mark's missing logs, and replicated epochs of an earlier process that hold no entry.
- **Fix:** open, and not attempted. Proposed: Fail a drain while the log is unread or missing, and remember the replicated epochs of earlier processes.
