# Bug 141: `import` kept an index that servers compute differently

- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/migrate/import_keeps_stale_real_text_index.py`.
- **Symptom:** an intact file of SQLite 3.40.1 indexed `'EUR ' || amount`. In the tenant, a lookup missed the row
  and the UNIQUE index accepted a duplicate. Indexes of `round`, `printf`, `quote`, `->>` and unusual dates differed too.
- **Cause:** results of some functions change between versions of SQLite, and `quick_check` does not compare an
  index with its table.
- **Fix:** a database with a partial index, or an index of an expression or a virtual column, gets `integrity_check`.
  A difference refuses the import and names the index. `REINDEX` in the source would not help, as it runs the old version.
- **Tests:** `import::index_that_servers_compute_differently_is_refused_with_its_name`, which fails without the fix.
- **Cost:** the check of such a database looks each row up in each index. That time was not measured.
- **Limit:** `import --follow` checks pages only at each snapshot of the replica. A first such row that arrives
  later is not noticed.
