# Bug 229: `import` accepted rows that servers cannot read

- **Found by:** a model-run check of migration.
- **Symptom:** a database with a blob of 17 MB was imported, and cut over. Reading the blob or updating its row then
  failed with `SQLITE_TOOBIG`.
- **Cause:** no check compared rows with the servers' `--max-value-size`.
- **Fix:** `import` has that option too, with the same default and variable, and refuses a larger row or index entry,
  which it finds with `dbstat`.
- **Tests:** `migration::each_import_method_refuses_a_row_above_max_value_size`.
- **Cost:** one more pass over a database that is larger than the limit. Three imports of 216 MB took 1.6 to 2.8 s in a
  development build, and 1.1 to 2.2 s in a release build without the check, on a busy machine.

## A row that the source wrote after the check

- **Case:** `tests/cases/migration/late_oversized_row_is_imported.py`.
- **Cause:** the check was not repeated, since a second scan would run while writes are stopped.
- **Fix:** the mirror reads the payload sizes of each page that it receives, as if that were a B-tree page. Only if one
  exceeds the limit does the cutover repeat the scan, which decides. So a misread free or overflow page, or a row that was
  deleted again, costs time and causes no refusal.
- **Test:** `migration::cutover_refuses_an_oversized_row_that_is_written_after_the_check`.
- **Cost:** in those cases, one scan while writes are stopped. After a refusal the source stays read-only until an undo, or
  an `import --cutover` with a higher limit.
