# Bug 434: a dump omits a table that is named like a shadow table

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/migration/import_accepts_table_with_shadow_name.py --dump`.
- **Symptom:** the ordinary table `page_stat`, beside the FTS3 table `page`, was missing from a successful dump.
- **Cause:** the dump skipped every name that a module can use, whatever its options.
- **Fix:** the names follow the options. FTS3's `_stat`, which exists only on demand, must have the module's definition.
- **Test:** `table_with_the_name_of_an_unused_shadow_table_is_dumped`.
