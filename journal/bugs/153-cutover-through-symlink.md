# Bug 153: a cutover through a symlink did not wait for Litestream

- **Found by:** a model-run reading of `cutover`.
- **Symptom:** the command warned and exited before Litestream had read the cutover, so a checkpoint could reset
  the WAL first.
- **Cause:** it looked for Litestream's files only beside the symlink.
- **Fix:** it also looks beside each target. The reverse does not occur: Litestream 0.5.10, configured with a symlink
  to the file, looks for the WAL beside the link, and replicated nothing in a run.
- **Tests:** `migration::cutover_through_a_symlink_waits_for_litestream`.
- **Cost:** none.
