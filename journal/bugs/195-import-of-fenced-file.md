# Bug 195: `import` of a file that was cut over failed without naming the cause

- **Found by:** a model-run check of migration.
- **Symptom:** with frames in the WAL, or with `--copy`, the error was "attempt to write a readonly database".
- **Cause:** the import looked for the fence after it had copied the file. The copy has the source's write version, so
  setting its schema version failed first.
- **Fix:** it looks before it writes to a copy. The message names `--cutover` and `cutover --undo`.
- **Tests:** `migration::plain_import_of_a_fenced_file_names_the_remedy`.
- **Cost:** none.
