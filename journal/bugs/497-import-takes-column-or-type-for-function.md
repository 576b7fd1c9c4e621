# Bug 497: `import` took a column or a type for a function

- **Status:** fixed.
- **Found by:** a model-run check of the import's fixes.
- **Symptom:** a column named `regexp`, or the type `UUID(16)`, was refused as a call of a function that the servers add.
- **Cause:** the check counted each `REGEXP`, and each name before a parenthesis.
- **Fix:** it skips the names and types of a table's columns, the name after `AS`, and a `regexp` in the position of an operand.
- **Test:** `table_is_refused_for_a_call_and_not_for_a_column_or_type_of_that_name`.
