# Bug 141: `import` kept an index that servers compute differently

- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/migration/import_keeps_stale_real_text_index.py`.
- **Symptom:** an intact file of SQLite 3.40.1 indexed `'EUR ' || amount`. In the tenant, a lookup missed the row
  and the UNIQUE index accepted a duplicate. Indexes of `round`, `printf`, `quote`, `->>` and unusual dates differed too.
- **Cause:** results of some functions change between versions of SQLite, and `quick_check` does not compare an
  index with its table.
- **Fix:** a database with a partial index, or an index of an expression or a virtual column, gets `integrity_check`.
  A difference refuses the import and names the index. `REINDEX` in the source would not help, as it runs the old version.
- **Tests:** `import::index_that_servers_compute_differently_is_refused_with_its_name`, which fails without the fix.
- **Cost:** the check of such a database looks each row up in each index. In one run of a later check, `import
  --cutover` of an 85 MB file with a partial index took 8.0 s against 1.6 s.

## Rows that follow the check

- **Case:** `tests/cases/migration/follower_keeps_late_stale_index.py`.
- **Cause:** `--follow` checks pages only at a snapshot, and `--cutover` before it reads the WAL. The error also
  advised dropping an index that belongs to a UNIQUE constraint.
- **Fix:** behind the fence, the import checks those tables again in its copy, and runs `REINDEX` there on any finding.
  A refusal would leave the source's writes stopped. An index is skipped if the program of its `REINDEX` only copies
  and compares, as for `WHERE deleted IS NULL`. The advice for an automatic index is a `REINDEX` in a copy.
- **Not tried:** checking only the changed rows, which needs each index's expression and a way to find extra entries.
- **Tests:** `migration::index_that_becomes_stale_after_the_check_is_rebuilt`, which fails without the fix, and the
  unit test in `crates/pagefill-import/src/check/computed_indexes.rs`.
- **Cost:** the pause grows with the table. For 500,000 rows in 85 MB, with a debug build on a busy machine and three
  alternating runs, it went from 0.54-0.56 s to 1.50-2.46 s with an index of `lower(email)`. With that partial index
  it was 0.47-0.55 s before and 0.46-0.50 s after.
- **Limit:** a skipped index can compare a REAL with text, and so depends on both versions parsing that text alike.

## A replaced collation

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/migration/import_accepts_replaced_collation.py`.
- **Symptom:** the application had replaced `NOCASE` with a Unicode-aware collation. In the tenant, lookups missed 133
  of 300 rows, and a UNIQUE index accepted duplicates.
- **Fix:** both checks also cover indexes and primary keys with a collation other than `BINARY`.
- **Tests:** `import::index_in_the_order_of_a_replaced_collation_is_refused`, and the test above.
- **Cost:** such tables have the costs above. A replaced `BINARY` is not noticed.
