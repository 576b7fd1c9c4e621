# Bug 234: the undo of `import --cutover` ignored a recovered cluster

- **Found by:** a model-run check of the fix of [bug 231](bug-231-copy-omits-cutover-records.md).
- **Case:** `tests/cases/migrate/direct_undo_ignores_recovered_store.py`.
- **Symptom:** after a recovery, and the tenant's deletion in the original cluster, `cutover --undo --store COPY` exits
  with 0. The source and the recovered tenant both accept writes.
- **Cause:** `Activation::cancel_for_undo` checked only the store that the source names.
- **Fix:** it also looks for the tenant in `--store`, if that is another store. Without `--store` it cannot know the copy.
- **Cost:** the undo needs `--force`, or no `--store`, if that store is down, is still a copy, or has an unrelated tenant
  of the same name.
