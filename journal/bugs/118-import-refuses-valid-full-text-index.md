# Bug 118: `import` called intact full-text tables corrupt

- **Found by:** a model-run check of the fix of bug 46.
- **Cases:** `tests/cases/migration/import_refuses_valid_full_text_index.py`.
- **Symptom:** an FTS4 index of part of its external content, and an index of a REAL from SQLite 3.40.1, were
  refused with the advice to run `.recover`.
- **Cause:** `quick_check` compares an index with its content, and every difference counted as damaged pages.
- **Fix:** such a difference is a warning if the table is FTS4 with external content, or holds a REAL that needs
  over 15 digits, and the whole index can be read. Other findings about an index name it and `'rebuild'`.
- **Tests:** `import::full_text_index_that_differs_without_damage_is_imported`, and three more kinds of damage in
  `import::corrupt_database_is_refused_and_leaked_pages_are_not`.
- **Cost:** in those two kinds of table, an index that is stale but readable gets only the warning.

Since the fix of [bug 254](254-import-keeps-stale-external-fts5.md), such an index needs `--rebuild-fts` or `--accept-unverified-fts`, because a deletion
from it could fail in the tenant. The case and the test above were replaced by those of that bug.
