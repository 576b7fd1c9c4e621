# Bug 208: one missing file refused the undo of all others

- **Found by:** a model-run check of migration.
- **Symptom:** `cutover --undo a.db missing.db` left `a.db` read-only, although the manual says that it undoes the files
  that it can.
- **Cause:** the undo shared the check of all arguments that precedes a cutover.
- **Fix:** a file that cannot be opened fails only its own undo. A cutover still checks all files first.
- **Tests:** `migration::missing_file_does_not_prevent_the_undo_of_others`.
- **Cost:** none.
