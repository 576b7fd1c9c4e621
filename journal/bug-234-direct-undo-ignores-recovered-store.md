# Bug 234: the undo of `import --cutover` ignores a recovered cluster (open)

- **Found by:** a model-run check of the fix of [bug 231](bug-231-copy-omits-cutover-records.md).
- **Case:** `tests/cases/migrate/direct_undo_ignores_recovered_store.py`, an expected failure.
- **Symptom:** after a recovery, and the tenant's deletion in the original cluster, `cutover --undo --store COPY` exits
  with 0. The source and the recovered tenant both accept writes.
- **Cause:** `Activation::cancel_for_undo` checks only the store that the source names.
- **Not tried:** also looking for the tenant in an explicit `--store`.
