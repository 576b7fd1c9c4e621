# Bug 229: `import` accepted rows that servers cannot read (narrowed)

- **Found by:** a model-run check of migration.
- **Symptom:** a database with a blob of 17 MB was imported, and cut over. Reading the blob or updating its row then
  failed with `SQLITE_TOOBIG`.
- **Cause:** no check compared rows with the servers' `--max-value-size`.
- **Fix:** `import` has that option too, with the same default and variable, and refuses a larger row or index entry,
  which it finds with `dbstat`. A row that the source writes after this check is not refused, since a second scan would
  run while writes are stopped. It is stored intact, and needs a higher limit on the servers.
- **Tests:** `migration::each_import_method_refuses_a_row_above_max_value_size`.
- **Cost:** one more pass over a database that is larger than the limit. Three imports of 216 MB took 1.6 to 2.8 s in a
  development build, and 1.1 to 2.2 s in a release build without the check, on a busy machine.
- **Open:** the late row. `tests/cases/migrate/late_oversized_row_is_imported.py` is an expected failure. A check of only
  the changed pages was not built: it must tell B-tree pages from free and overflow pages, which have no type.
