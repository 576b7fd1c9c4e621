# Bug 546: a dump dropped a leading U+FEFF of a UTF-16 full-text table

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools, in 3 of 75 random UTF-16 databases.
- **Symptom:** after a load, a stored text lacked its first character, or had its bytes swapped.
- **Cause:** the dump inserts the rows again. FTS binds each value, and SQLite takes a leading U+FEFF or U+FFFE of a bound UTF-16
  text for a byte order mark. The source has such a stored text if the application's had two.
- **Fix:** the dump copies the shadow tables of such a table.
- **Test:** `dump_keeps_a_leading_byte_order_mark_in_a_full_text_table`.
- **Cost:** one more scan of each full-text table of a UTF-16 database.
