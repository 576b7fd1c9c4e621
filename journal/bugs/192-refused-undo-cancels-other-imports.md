# Bug 192: a refused `cutover --undo` cancelled the imports of its other files

- **Found by:** a model-run check of the fix of [bug 23](023-activation-after-undo.md).
- **Case:** `tests/cases/migration/refused_undo_cancels_other_imports.py`.
- **Symptom:** `cutover --undo a.db b.db` refused because tenant `a` existed, and named only that. `b.db` stayed
  read-only, and tenant `b` never appeared.
- **Cause:** the undo cancelled the imports of all files, and returned the first error before it removed any fence.
- **Fix:** each file is undone by itself, and gets a line with its outcome. Looking for the tenants first would not do,
  since one can appear between that and the cancellation.
- **Tests:** `migration::undo_of_several_files_removes_each_fence_whose_import_it_has_cancelled`.
- **Cost:** after exit status 1, some of the files can accept writes.

## A failed write to standard output

- **Found by:** a model-run check of this fix.
- **Symptom:** with standard output on a full disk, the undo cancelled every import, but removed only the first fence.
- **Fix:** it removes all fences before it prints their outcomes.
- **Test:** `migration::failed_output_does_not_prevent_the_undo_of_later_files`.
- **Cost:** none.
