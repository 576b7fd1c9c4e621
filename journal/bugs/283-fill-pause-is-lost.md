# Bug 283: a restart, move or restore in place resumed a paused fill

- **Status:** fixed for every change of owner that the old owner takes part in.
- **Found by:** a model-run check of the operator's commands.
- **Case:** `tests/cases/administration/operator_command_gaps.py` with `pause` or `restart`.
- **Symptom:** after a restore in place or the owner's restart, `fill_paused` was false without a `fill/resume`. No data is
  affected.
- **Cause:** the flag is a field of `Owner`.
- **Fix:** a restore in place copies it. An owner that asks for a successor sends that the operator's own `PauseFill`, which
  `0059abb1` understands. A new owner's fill begins only after 300 ms.
- **Limit:** the pause is not stored, so a failover or a closure still ends it, as the API's reference says. That includes the
  restart of a cluster's only server. A field in the manifest needs a new format version, and an object of its own costs each
  takeover a GET. After a lost server, the fill is also what restores the tenant's local copy.
- **Expected failure:** that case with `crash`.
