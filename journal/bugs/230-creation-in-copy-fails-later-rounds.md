# Bug 230: a creation in a copy failed every later round

- **Found by:** a model-run check of disaster recovery.
- **Symptom:** `fork` and `import` succeeded with a copy as `--store`. Each later round of `copy` failed those tenants
  with "manifest is missing", and exited with 1.
- **Cause:** neither command read the settings that mark a bucket as a copy.
- **Fix:** both refuse a copy on which no server has started, and so does `cutover --undo`, which would not cancel the
  original's import there. A copy that already has such a tenant is not repaired; start a new one.
- **Tests:** `migration::copy_refuses_forks_imports_and_undos_until_a_server_starts`.
- **Cost:** one more round trip for each command.
