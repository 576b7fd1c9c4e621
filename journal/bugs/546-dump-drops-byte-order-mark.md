# Bug 546: a dump dropped a leading U+FEFF of a UTF-16 full-text table

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools, in 3 of 75 random UTF-16 databases.
- **Symptom:** after a load, a stored text lacked its first character, or had its bytes swapped.
- **Cause:** the dump inserts the rows again. FTS binds each value, and SQLite 3.40.1 takes a leading U+FEFF or U+FFFE of a bound UTF-16
  text for a byte order mark.
- **Fix:** the dump copies the shadow tables of such a table.
- **Case:** `tests/cases/sql/dump_drops_byte_order_mark.py`. A first test in Rust passed without the fix, as the servers' SQLite keeps the mark.
- **Cost:** one more scan of each full-text table of a UTF-16 database.

## Three loads that matched one more row

These are no fault of the dump. SQLite 3.40.1 wrote the three sources. In each, `integrity-check` of the bundled SQLite finds that the
index disagrees with the content, and a `rebuild` of the source adds the row that the loaded table matched.

| Sources | Table | Cause | `integrity-check` of 3.40.1 |
|---|---|---|---|
| One | FTS4 | 3.40.1 indexed a text with its leading U+FEFF, and stored it without | Fails too |
| Two | FTS5 with `trigram` | The tokenizer of 3.40.1 stops at a NUL, and that of the bundled version does not. No byte order mark is involved, and a load in the shell of 3.40.1 equals the source | Passes |

The search imported them with `--accept-unverified-fts`, which skips the comparison of an index with its content.
- **R-Trees** bind their auxiliary columns too, as a model-run check of the fix showed with `dump_drops_byte_order_mark_in_rtree.py`. They get the same test.
