# Bug 345: a plain `import` succeeded without some commits

- **Status:** fixed.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** the import of a file in use exited with 0 without about 28 commits. So did that of a replica in which Litestream had lost an update.
- **Cause:** only a warning in the manual guarded either.
- **Fix:** the import keeps its connection to the source, and compares `data_version` before it creates the tenant and again afterwards, also through a server. For a source that it had to recover in a copy, it compares the files' sizes and times. A replica without `--follow` is refused, since one that lacks a commit equals a valid one. `--accept-missing-commits` allows both.
- **Tests:** `migration::plain_import_creates_no_tenant_after_a_commit_during_its_upload`, `migration::overlapping_levels_with_a_truncation_are_imported_byte_for_byte`, and `tests/cases/migration/plain_import_omits_commits.py`.
- **Cost:** scripts that import a replica or a file in use need the flag. Litestream's own commits count too.
- **Limit:** only `--cutover` prevents a commit after the import has ended.
