# Bug 283: a restart, move or restore in place resumes a paused fill

- **Status:** open.
- **Found by:** a model-run check of the operator's commands.
- **Case:** `tests/cases/administration/operator_command_gaps.py` with `pause` or `restart`. Both are expected failures.
- **Symptom:** after a restore in place or the owner's restart, `fill_paused` is false without a `fill/resume`. No data is
  affected.
- **Cause:** `is_fill_paused` is a field of `Owner`, and is not stored.
- **Rejected, by reading; no fix was built:** storing the flag changes the log's format, which servers of `2c31e40` must
  read during an upgrade. Copying it in memory would cover only the restore.
