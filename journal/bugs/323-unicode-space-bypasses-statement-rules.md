# Bug 323: a no-break space made `DROP TABLE` cascade

- **Status:** fixed.
- **Found by:** a model-run check of results against SQLite's.
- **Symptom:** after U+00A0, `DROP TABLE` emptied the child table, and an `UPDATE` reported no changed row.
- **Cause:** the lexer, like SQLite, reads that space as a part of a name, so the statement had no kind. `rusqlite`'s statement cache then trimmed the space and ran the rest. It did the same at the end, where `DROP TABLE t` and a no-break space dropped `t`.
- **Fix:** such text bypasses the cache, and a statement of no known kind is refused even if it compiles. The lexer had three more differences from SQLite: a vertical tab after white space, a `WITH` table named `replace`, and `pragma` as an alias after `EXPLAIN`. The shell trimmed as the cache did.
- **Tests:** `tests/cases/sql/unicode_space_bypasses_statement_rules.py`; `white_space_means_what_it_does_to_sqlite` and `keyword_as_a_name_does_not_change_the_kind` in `crates/pagefill-sql/tests/session/dialect.rs`.
- **Cost:** `EXPLAIN` of a pragma that does not only read fails with `SQLITE_AUTH`.
