# Bug 236: a statement that ran under `defer_foreign_keys` skips `RESTRICT` after the commit

- **Found by:** a model-run check of the SQL fixes.
- **Case:** `tests/cases/sql/cached_statement_skips_restrict.py`.
- **Symptom:** a `REPLACE` of a parent row runs in a transaction with that pragma. After the commit, the same text on the
  same stream succeeds, although `ON DELETE RESTRICT` forbids it.
- **Cause:** SQLite omits `RESTRICT` when it compiles under the pragma, and the commit that clears the pragma expires no
  statement. The server's statement cache reused the program.
- **Fix:** a stream that has set the pragma no longer uses that cache. Its connection never serves another stream.
- **Test:** `statement_that_ran_with_deferred_keys_is_restricted_after_the_commit` in pagefill-hrana's `session`.
- **Cost:** such a stream compiles each of its statements, which was not measured.
