# Bug 274: `import` accepted views and triggers that use a view's rowid

- **Found by:** a model-run check of the import.
- **Case:** `tests/cases/migrate/import_accepts_rowid_of_view.py`.
- **Symptom:** the import succeeded. In the tenant, each read of the view and each write that fires the trigger failed with
  "no such column: rowid".
- **Cause:** Debian's SQLite 3.40.1 gives a view or subquery a rowid, which is NULL, or a row counter in an `INSTEAD OF`
  trigger. The servers' SQLite has none. The import's schema check looked only for missing extensions.
- **Fix:** `check_schema`, which every kind of import calls, also prepares a read of each view and the writes that fire each
  trigger. It refuses the database, with the object's name, if `rowid`, `oid` or `_rowid_` is missing.
- **Test:** `import::schema_that_uses_the_rowid_of_a_view_is_refused`.
- **Cost:** a view or trigger that already fails in the source for lack of a column of such a name is refused too.
