# Bug 447: `.dump | shell` failed on an index with a double-quoted string

- **Status:** fixed.
- **Found by:** a model-run check of the SQL dialect and the tools.
- **Symptom:** the load stopped with "no such column".
- **Cause:** the check of bug 329 also ran on the indexes of a dump.
- **Fix:** a dump writes such an index as `CREATE INDEX /* dump */ name`, which no client checks. SQLite does not store that comment. Dumps of `sqlite3` and of earlier releases lack it, so `shell` also skips the check for the indexes of a transaction that begins with their header, if it has created their table and altered none. The header alone also exempted migrations that begin with it.
- **Tests:** `tests/cases/sql/shell_cannot_load_dump_with_string_index.py`, and `shell::script_with_the_header_of_a_dump_cannot_index_an_unknown_name`.
- **Cost:** a third-party client cannot load an unmarked dump with such an index; `shell` can.
