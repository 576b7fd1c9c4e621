# Bug 274: `import` accepted views and triggers that use a view's rowid

- **Cause:** SQLite before 3.36, and Debian's 3.40.1, give views and subqueries a rowid. The servers' SQLite resolves such a name to an outer
  table's rowid, an alias or a string. The import imitated the old resolution by replacing views with tables, and missed subqueries and more.
- **Fix:** SQLite is built with `SQLITE_ALLOW_ROWID_IN_VIEW`, and the binary turns that mode off at start. The import compiles a read of
  each view and the writes that fire each trigger in both modes, and refuses the schema if the bytecode differs, or if only the old mode
  compiles it. SQLite fixes the mode when it initializes, so a child process runs the old one. Only objects whose text has a rowid name are compared.
- **Case:** `tests/cases/migration/import_rebinds_rowid_of_view.py`, with Debian's 3.40.1 and conda-forge's 3.46.1 and 3.50.4. Each schema is
  refused or keeps its meaning. With `0fdca77`, several delete every row.
- **Tests:** `import::schema_that_uses_the_rowid_of_a_view_is_refused` and `import::views_of_a_tenant_have_no_rowid`.
- **Cost:** a schema written for a newer SQLite is refused if it is ambiguous in this way, since a file does not say which build uses it. A table's
  triggers are also refused if one has a rowid name and they do not compile, as they cannot be compared then.
- **A false refusal, fixed:** an object with a rowid name and a view inside a parenthesized join. The old mode adds the view's rowid to that
  join's columns, so the bytecode differs although no name uses it. An object is no longer compared if each of its rowid names is qualified by
  a table that it names once, outside any parenthesized join. Versions can differ for a table inside one, so that is still refused. The case is
  `tests/cases/migration/import_refuses_view_in_parenthesized_join.py`.
- **Time:** `import --all` of 300 small files with an FTS5 trigger took 1.8 and 2.5 s, against 1.3 and 1.6 s with `0fdca77`, on a store of 1 to 2 ms.

**The first plan lost data.** It was to leave the mode on in the servers, where 13 of 16 old schemas then agreed with 3.40.1, against 1 of 16
without it. That had tested only sources which have view rowids. SQLite 3.55.0, built both ways, shows what it does to existing tenants and to
files of every other build:

| Statement, with a view `v` | Mode off | Mode on |
|---|---|---|
| `DELETE FROM items WHERE NOT EXISTS (SELECT 1 FROM v WHERE item = rowid)` | Deletes 1 of 3 rows | Deletes all 3 |
| `SELECT item AS oid FROM v WHERE oid = 1` | 1 row | No row |
| `SELECT rowid, price FROM items JOIN v ON item = 1` | 3 rows | "ambiguous column name" |

A rule on tokens was rejected too. It must either parse scopes, or refuse the usual FTS5 trigger that reads a view with a column named `rowid`.

**Joins.** The old mode of 3.55.0 is not 3.40.1. Where a `FROM` has two candidates, 3.40.1 sees no rowid, and goes on to an alias, an outer
column or a string. 3.55.0 fails, or takes the table's rowid if a subquery precedes it. So both modes missed
`SELECT price AS oid FROM items JOIN prices USING (price) WHERE oid = 10`, as `0fdca77` did, and a `DELETE` of that form removed other rows.
Random views and triggers showed it: of 442 for which 3.40.1 and a tenant differ, the import accepted 46.

The import now also compiles the schema once for each rowid name, with a suffix on every occurrence. A statement that still compiles must have
the same bytecode. It then accepted 5 of 213, all with a parenthesized join. The cost is that an unqualified `"rowid"`, or one that hides an alias
or an outer column, can be refused without a join too.

That left a rowid name over a parenthesized join, and a statement that also uses the name for a real rowid, since its renamed form does not compile. So a
renamed statement that fails is now refused too if its text has the name inside a query with a join: unqualified, or in any form if the join is in parentheses.
This rule on tokens only has to err toward refusal, as the name is rare there. It accepts a rowid in an `INSERT`'s column list, after `AS`, and outside the query.
It newly refuses `SELECT rowid FROM t JOIN v`. Of 940 random schemas that differ, the import accepted 4: views that fail with an error in the tenant.

The rule first missed a join whose last table ended the statement, as it expected two tokens after the separator. A model-run check of the
operator's tools found that; the case is `tests/cases/migration/import_misses_join_at_end_of_statement.py`.

It also missed a name in a common table, which precedes the query that resolves it (`import_misses_rowid_in_common_table.py`). A
name in any `SELECT` without `FROM` after the statement's first `WITH` now counts. Counting every name there, or every double-quoted one,
refused usual views (`import_refuses_rowid_in_common_table.py`, `import_refuses_quoted_rowid_in_common_table.py`). So did
counting the names of its subqueries (`import_refuses_rowid_in_scalar_subquery.py`).

**Open:** three rules on tokens each either refused usual views or missed a form. This one misses a name in `VALUES`, beside another arm's `FROM`,
and over a source without a rowid. `import_misses_rowid_in_values.py` is the expected failure. An exact rule needs 3.40.1's resolution of names.

Those four failed in both modes, which the check took for a view that fails in the source too. It now refuses one whose error has a rowid name, such as
`SELECT oid FROM u JOIN (u JOIN t)`. Of 900 random views that work in 3.40.1 and fail in a current SQLite, `0059abb1` accepted 259, and this accepts none.

**The build option** is set by `pagefill-amalgamation`. A test that links SQLite without
the binary's `main` has the mode on.

# Earlier fixes, up to `0fdca77`

Their code has been deleted, and with it most of the tests and cases that this part names.

- **Found by:** a model-run check of the import.
- **Case:** `tests/cases/migration/import_accepts_rowid_of_view.py`.
- **Symptom:** the import succeeded. In the tenant, each read of the view and each write that fires the trigger failed with
  "no such column: rowid".
- **Cause:** Debian's SQLite 3.40.1 gives a view or subquery a rowid, which is NULL, or a row counter in an `INSTEAD OF`
  trigger. The servers' SQLite has none. The import's schema check looked only for missing extensions.
- **Fix:** `check_schema`, which every kind of import calls, also prepares a read of each view and the writes that fire each
  trigger. It refuses the database, with the object's name, if `rowid`, `oid` or `_rowid_` is missing.
- **Test:** `import::schema_that_uses_the_rowid_of_a_view_is_refused`.
- **Cost:** a view or trigger that already fails in the source for lack of a column of such a name is refused too.

## Names that resolve differently

- **Found by:** a model-run check of the fix.
- **Case:** `tests/cases/migration/import_rebinds_rowid_of_view.py`, also with `--quoted`.
- **Symptom:** a trigger's `DELETE FROM items WHERE rowid IN (SELECT rowid FROM prices)` deleted no row in the source, and
  every row in the tenant. `SELECT "rowid" FROM prices` changed from NULL to text. The import accepted both.
- **Cause:** the check relied on "no such column". The servers' SQLite takes the name as the outer table's rowid, or as a string.
- **Fix:** `find_view_rowid_references` replaces each view with a table in an empty database, and prepares each view and
  trigger there by itself. The authorizer reports each read of such a table's rowid.
- **Test:** the same, with six more refused schemas, and an accepted one with FTS5 triggers and views of a table's rowid.
- **Cost:** a schema that was written for a newer SQLite is refused too if, in a query of a view, an unqualified `rowid`, `oid`
  or `_rowid_` means an outer query's column, or an alias in an expression. Qualify the name, or rename the alias.

## Triggers that need an index or FTS4

- **Found by:** a model-run check of the fix.
- **Case and test:** `tests/cases/migration/import_misses_view_rowid_after_upsert.py`, also with `--indexed` and `--fts4`.
- **Symptom:** the same `DELETE` was accepted after an upsert on a unique index, `INDEXED BY`, or a write to `fts4(content=t)`.
- **Cause:** the empty database lacked the indexes, and FTS4 tables that take their columns from their content table.
  Preparing the trigger failed before it reached the view's rowid.
- **Fix:** the check creates the indexes, and retries failed virtual tables after the tables and views.
- **Cost:** the false refusals above and below now apply to such views and triggers too.

## Left open

- The rowid of a subquery in `FROM` can change its meaning in the same two ways. Replacing a subquery with a table takes
  a SQL parser, and was not tried. The case with `--subquery` is the expected failure.
- A subquery's rowid is also accepted, and then fails with "no such column", in a trigger on `UPDATE OF rowid`, or if
  another trigger's error precedes it. So is FTS5 whose content is a view without a `rowid` column or `content_rowid`.
- A view's rowid is missed in a trigger with a comment between `INSTEAD` and `OF`, which the check cannot create on a table.
- `SELECT price FROM prices UNION SELECT oid FROM orders ORDER BY oid` is refused although `oid` is a declared column, if
  `prices` is a view. `find_view_rowid_references` introduced this. By reading, SQLite tries the term against each `SELECT`, and
  the authorizer reports the discarded attempt. Use `ORDER BY 1`. No fix was tried. The case with `--union` is the expected failure.

## A trigger that uses `sqlite_stat1`

A model-run check of `f0ac245` imported a trigger that uses `sqlite_stat1` before a view's `rowid`. It deleted no row in the source, and every row in the tenant. By reading, the check's empty database lacks that table, and the error is ignored. No fix was tried, and it has no expected failure.
