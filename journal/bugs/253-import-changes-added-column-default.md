# Bug 253: an import changes the default of an added column

- **Cause:** rows that precede `ADD COLUMN` evaluate its default at each read, and versions of SQLite parse and print numbers
  differently there. The import reproduced the arithmetic of three older versions, and each check of that found another form.
- **Fix:** an allowlist: NULL, a blob, an integer of up to 15 digits in its shortest form, and a string that no affinity converts.
  For any other default, a row that does not store the column is refused, with the `UPDATE` that stores it.
- **Two additions** keep usual schemas importable: a quoted integer such as `'0'`, and `TRUE` or `FALSE` outside a `TEXT` column.
- **Case:** `tests/cases/migration/import_changes_added_column_default.py` compares 45 defaults in 5 types with Debian's 3.40.1
  (which cannot parse one of them) and conda-forge's 3.46.1 and 3.50.4. All values are exact, 25 defaults after the `UPDATE`. `0fdca77` changes
  `CAST('0.002877.' AS REAL)`. Test: `import::added_column_is_refused_unless_its_default_is_in_the_allowlist`.
- **Cost:** `DEFAULT 9.99` and `DEFAULT 0.0` need the `UPDATE` too. A table with such a default is scanned once in a cutover's pause:
  a record that stores the last such column stores all earlier ones. `CURRENT_TIMESTAMP` needs no scan, as no row can precede it.
- **Wrong guess:** that the `UPDATE` leaves every value as the source read it. It applies the column's affinity, so 3.40.1's integer 1
  of `TEXT DEFAULT TRUE` becomes `'1'`, in the source and in the tenant alike.

# Earlier fixes, up to `0fdca77`

Their code has been deleted, and with it most of the tests and cases that this part names.

- **Found by:** a model-run check of migration.
- **Case:** `tests/cases/migration/import_changes_added_column_default.py`.
- **Symptom:** rows that precede `ADD COLUMN fee VARCHAR(20) DEFAULT 0.00` read `'0.00'` in SQLite 3.40.1, and `'0.0'` in
  the tenant. An index of the column misses those rows, and deleting one fails with `SQLITE_CORRUPT`.
- **Cause:** such rows do not store the column. SQLite 3.40.1 keeps the literal's text, and the servers' converts it to a
  number first. The import compares only computed indexes with their tables.
- **Fix:** the import evaluates each default both ways. If the values differ and a row does not store the column, it
  refuses, and advises `UPDATE t SET c = c` in the source. It finds such rows by reading the B-tree as an imposter table
  with a random default. A cutover repeats the check behind its fence.
- **Rejected:** storing the earlier value in the tenant, since the file does not say which version the application uses.
- **Tests:** `import::added_column_is_refused_only_if_versions_read_its_default_differently` and
  `migration::each_import_method_refuses_rows_that_precede_a_version_dependent_default`. Of 155 files of SQLite 3.40.1
  (5 types, 31 defaults), each accepted one read the same in its tenant.
- **Cost:** such a file is refused even if its application has the servers' version. That includes `TEXT DEFAULT FALSE`, and
  `DEFAULT 1.0` without a type. A table with such a default is scanned, also while a cutover has stopped writes.
- **Further forms:** `CAST('1e3' AS INTEGER)` read 1000 in the source and 1 in the tenant. A model-run check of the fix also
  found `TEXT DEFAULT (/* v2 */ 0.00)`, a `CAST` of 17 digits in a `TEXT` column, and `-x'3130'` in UTF-16. Leading comments
  are now skipped. A cast or negation of a blob, or of a quoted number with an exponent or over 15 digits, counts as
  version-dependent without an evaluation, as does a `CAST` of over 15 digits in a `TEXT` column. So some defaults that both
  versions read alike are refused too. The first test above has these forms.
- **Comments and printed REALs:** another model-run check found comments after the first token, a quoted type name in a `CAST`,
  `CAST(1e15 AS REAL)` and `- -0.30000000000000004` (`import_accepts_version_dependent_schema.py`). All comments outside quotes
  are now removed, and a computed REAL that becomes text is compared with its 15-digit form.
- **Parsed REALs:** a model-run check of the operator's tools found that `REAL DEFAULT 0.002877` read 0.0028770000000000002 in the
  source, so its index missed the tenant's rows (`import_changes_real_default.py`). SQLite 3.40.1 rounds to a `long double` first,
  which changes 52 of the literals from 0.000001 to 0.199999. A literal that is within that error of a tie now counts as
  version-dependent, also without an index. All 149 sampled literals that 3.40.1 misrounds were refused, and none of 12 usual
  ones, such as 0.1, 9.99 and 1e308. The bound is that of x86-64; a source with a 64-bit `long double` was not tested.
  The first test above has the forms of both items.
- **REALs of later versions:** a model-run check of that fix found that SQLite 3.45.1 and 3.46.1 read `DEFAULT 0.11657` as
  0.11657000000000001 (`real_default_of_sqlite_3_45.py`). They multiply a `long double` repeatedly by an inexact power of ten, which the
  import now reproduces with integers. SQLite 3.50.4 also misrounds many literals with 100 decimal places or more, or from 1e115, so
  those count as version-dependent, except 1e308 and the largest REAL. Of 570,000 literals, every one that 3.40.1, 3.45.1, 3.46.1 or
  3.50.4 misrounds on x86-64 was refused. None was refused with two decimals below 1,000, three below 100, or four below 2, and 24
  of those with five below 2. Other versions and architectures were not measured. The first test above has these forms.
- **Numbers in text, and digit separators:** a model-run check of that fix found a false refusal of `JSON DEFAULT '{"color":"#1e293b"}'`,
  in which the import parsed 1e293 (`import_refuses_text_default.py`). Without a `CAST` or a minus, quoted text is now checked only if
  all of it is a number. The import also ended `0.116_57` at its separator, and so accepted a literal that 3.46.1 misrounds
  (`real_default_with_separator.py`). It now removes the separators of an unquoted literal. The first test above has these forms.

## A cast of text with a trailing `.`

A model-run check of `f0ac245` imported `REAL DEFAULT (CAST('0.002877.' AS REAL))`, whose value changed from 0.0028770000000000002 to 0.002877. By reading, `may_round_twice` includes a trailing `.` or `-` in the literal, and takes the parse error for safe. No fix was tried, and it has no expected failure.
