# Bug 254: an import keeps a stale FTS5 index of external content

- **Found by:** a model-run check of migration.
- **Case:** `tests/cases/migrate/import_keeps_stale_external_fts5.py`.
- **Symptom:** with the trigram tokenizer and text that contains NUL, an `UPDATE` of that row fails with `SQLITE_CORRUPT`.
  With a REAL of 17 digits (`--real`), `MATCH` returns the updated row for its old term.
- **Cause:** SQLite 3.40.1 and the servers' produce different terms, and `PRAGMA quick_check` does not compare an FTS5
  index with external content.
- **Rejected:** FTS5's `integrity-check` fails for a valid index of part of its content, and `rebuild` would add the rest.
- **Fix:** rows whose text differs between the versions are indexed both ways in temporary tables. If the source's index has
  exactly the earlier terms, the import replaces them in its copy, for a cutover behind the fence. If it has them for only some
  columns of a row, the terms to remove are unknown, so it refuses and advises `delete-all`.
- **First attempt:** `format('%!.15g')` alone left rows of 5,000 random REALs stale, as 3.40.1 rounds inexactly near a tie.
  Both roundings are now tried.
- **Tests:** `migration::each_import_method_replaces_earlier_terms_in_a_partial_external_index` and
  `import::external_index_is_unchanged_without_earlier_terms_and_refused_with_unknown_ones`.
- **Cost:** the content is scanned, also while a cutover has stopped writes, unless all indexed columns are stored `TEXT` and
  the tokenizer is not `trigram`. If a row differs, the whole index is read too, and a repair needs a copy in `TMPDIR`.
  Imports of 5,000 such rows took 0.8 to 1.8 s in a development build.
- **Limit:** other differences in computed content, as of `round` in a view, are not found. Nor are those of a contentless index.
  With `detail=none`, a row can have the same terms in both versions but another number of them. The index then had a
  rebuild's entries, but a total that was 1 or 2 too low, which `integrity-check` with rank 1 reports.
