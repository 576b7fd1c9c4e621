# Bug 281: a restore in place of a few pages needed `TMPDIR`

- **Found by:** a model-run check of the operator's commands.
- **Case:** `tests/cases/administration/operator_command_gaps.py tmpdir`.
- **Symptom:** with the owner's `TMPDIR` full, a restore in place of two small commits failed with `UNAVAILABLE`, and was
  not applied. No document named that requirement.
- **Cause:** `MergedState::take_image` always created a file, since it did not know the size of the commits.
- **Fix:** in the replay's last batch that size is known, so up to 16 MiB merge in memory. Forks, undeletions and copies
  share the code. A larger merge needs `TMPDIR` by design, which `docs/operations.md` now states.
- **Test:** `restore_in_place_of_small_commits_needs_no_temporary_directory`.
- **Cost:** up to 16 MiB of memory for each such operation.
