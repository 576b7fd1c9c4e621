# Bug 440: purged rows stay in the write-ahead logs

- **Status:** open.
- **Found by:** a model-run check of tokens and tenant separation.
- **Cases:** `tests/cases/administration/purged_rows_stay_in_write_ahead_log.py`, an expected failure.
- **Symptom:** after `purge` of a `replicated` tenant, its recent commits are readable in its group's write-ahead logs.
- **Cause:** all tenants of a server share two files. Shipped entries stay until later batches overwrite them.
- **Possible fix:** after a purge, write a snapshot to each file in turn, and truncate the file before it. That needs a limit on its rate, since each truncation loses the file's reserved space and delays commits, and a crash test of the recovery.
