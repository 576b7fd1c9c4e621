# Bug 254: an import keeps a stale FTS5 index of external content

- **Cause:** versions of SQLite produce different terms for a REAL, an expression or NUL. The import reconstructed the older terms
  row by row, in 968 lines, and five forms still gave wrong answers.
- **Fix:** the servers' SQLite compares each index with its content. A mismatch is refused, or rebuilt with `--rebuild-fts`, which is a
  flag because it would complete an index that omits rows on purpose. An index without content cannot be compared, and needs
  `--accept-unverified-fts`, unless it has `contentless_delete`: that removes a row by its rowid, whatever its terms. FTS3, FTS4 and FTS5 with its own content follow the same rule; their mismatch used to be only a warning
  (bug 118), although a deletion then failed with `SQLITE_CORRUPT`.
- **Case:** `tests/cases/migration/import_keeps_stale_full_text_index.py` has 9 kinds of index with 7 contents. Of the 49 with content, 29 written by
  SQLite 3.40.1 need the rebuild, 21 by 3.46.1 and 19 by 3.50.4, and all are then intact. `0fdca77` fails it.
- **Tests:** `import::full_text_index_is_imported_without_a_flag_only_if_it_matches_its_content`, and in `migration`,
  `each_import_method_refuses_a_stale_full_text_index_or_rebuilds_it_on_request` and `change_during_an_import_is_refused_before_the_fence_or_else_behind_it`.

**Comparing without a write.** `PRAGMA integrity_check` does not compare FTS5 with external content; only
`INSERT ... ('integrity-check', 1)` does. That would hold the write lock of a source in use, and fails on a read-only one.
The check copies the index's shadow tables into the `temp` schema, beside a temporary view of the content, and inserts there.

**Refusing early.** The checks that a later change can fail run again just before the fence, in `import --cutover` and in `cutover`,
so that a refusal leaves the source writable (`late_rounded_row_is_refused_behind_fence.py`). Repeating them periodically in the follower was
rejected: a cutover would wait for a running check, and `cutover` would not learn of a failure. A change between that check and the fence is
still refused behind it. Rebuilding it without the flag could make deliberately omitted rows searchable.

**The pause.** Comparing every index behind the fence would cost what the second row below does. So an index that passed the first check is only
scanned for a REAL if its content is stored and its tokenizer is not `trigram`. This is an allowlist, and it never decides the first check.

| Pause at 10, 94 and 462 MB, load 55 to 95 on 32 cores | `0fdca77`, worst of 3 | Now, worst of 3, or of 2 at 462 MB |
|---|---|---|
| Stored text | 0.6, 1.4 s | 0.5, 1.3, 2.7 s |
| A view | 0.5, 1.3 s | 0.6, 2.2, 7.5 s |
| Stale late rows | 0.6, 2.1 s | 1.1, 7.6, 44 s |

The command is in [Cutover times](../migration.md#cutover-times); `0fdca77` was not run at 462 MB. The last row is the price of a total remedy. A rebuild cannot precede the fence, because the
source's later pages could not be applied to a rebuilt copy.

# Earlier fixes, up to `0fdca77`

Their code has been deleted, and with it most of the tests and cases that this part names.

- **Found by:** a model-run check of migration.
- **Case:** `tests/cases/migration/import_keeps_stale_external_fts5.py`.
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
  the tokenizer is not `trigram`. A repair needs a copy in `TMPDIR`.
  Imports of 5,000 such rows took 0.8 to 1.8 s in a development build.

## Regressions and gaps of the first fix

Model-run checks of the fix found these. The cases are in `tests/cases/migrate`.

| Symptom | Cause | Fix |
|---|---|---|
| One long decimal stopped a cutover's writes for 13.5 s at 130 MB (`cutover_reads_whole_fts5_index`) | The whole index was read for each rounding | Only the compared rows' terms are looked up: 0.9 s, or 1.2 s with stale rows |
| An intact index was refused, also behind the fence (`import_refuses_valid_external_fts5`) | One rounding had to explain all columns of a row | Each column has its own choice of the current text and both roundings |
| `MATCH` found a deleted row of a view that concatenates a REAL (`import_keeps_stale_fts5_of_view`) | The earlier text was not reconstructed, and unknown terms were accepted | A final period is parsed. Unknown terms of computed text with a long decimal are refused |
| The same for `round(2.675, 2)`, which was 2.68 and is 2.67, and for `printf` and `quote` | Such rows were not compared | `EXPLAIN` finds the columns with these calls. Rows with a decimal are compared, and refused if they differ |
| With `detail=none`, an `UPDATE` failed with `SQLITE_CORRUPT` | Equal terms, but another number of them | The `_docsize` records are compared too |

- **Tests:** `import::each_column_of_a_content_view_is_compared_with_its_own_earlier_text`,
  `import::external_index_is_refused_only_if_a_formatted_number_differs_from_its_terms` and
  `import::external_index_without_offsets_gets_the_current_number_of_terms`. Only the case times the pause.
  `check_of_one_long_decimal_does_not_scan_the_index` bounds its VDBE steps, which are 300,473 without the lookup.
- **Cost:** such a computed column is also refused if the application itself indexed other text.
  The whole index is still read, once, with `columnsize=0`, from 10,000 terms, or if a
  row matches no single variant.

## A regression and a gap of the second fix

A model-run check of `a44d561` found both.

**A cutover stopped writes to compare an intact index** (`cutover_pauses_for_intact_fts5.py`). With `round(price, 2)` in the
view, each of 100,000 rows was indexed three times, and all of that was repeated behind the fence. And a lookup of a row's
terms reads their entries of all rows, which for English text is most of the index.

- **Fix:** equal variants are indexed once. Up to 32 KiB of version-dependent text is verified by phrase queries with a rowid.
  The first check keeps a fingerprint of each intact row's texts and `_docsize` record, and later checks skip those rows.
- **Tests:** `repeated_check_with_a_late_row_reads_no_entries_of_other_rows` and `repeated_check_finds_rows_that_have_become_stale`.
- **Cost:** a hash set with 8 bytes for each such row. By reading, a row is missed if it gets an earlier version's terms during the
  import, while its stored values, text and number of terms stay the same. The first 2 KiB of skipped text are queried again, so such a
  `rebuild` is detected if it changes one of those rows and the index has `detail=full` and `_docsize`.

| Pause, on a loaded machine | Before (release build) | After (development build, one run) |
|---|---|---|
| Three long decimals, `trigram`, 125 MB | 10.1 and 15.2 s | 1.2 s |
| `--price`, 97 MB | 88 and 147 s | 2.3 s, or 3.7 s with `--late-prices`; 1.4 s without `round` |

With `--price` the whole import still takes 58 s, against 5 s without `round`.

**Columns were compared without their number of terms** (`import_accepts_version_dependent_schema.py --full-text`). With
`detail=column`, deleting such a row failed with `SQLITE_CORRUPT`. That number now decides between variants with equal terms.
Test: `each_column_without_offsets_is_compared_with_its_own_number_of_terms`.

For 800 random small files of SQLite 3.40.1, the exit status and the number of repaired rows were the same before and after both changes.

## A regression of the skipped rows

A model-run check of `daf06d6` found that a cutover skipped a row that had become stale (`cutover_skips_updated_fts5_row.py`).
During the upload, SQLite 3.40.1 changed a price from 2.67 to 2.675, and indexed `round(price, 2)` as 2.68. The servers' SQLite
computes 2.67 for both, so the fingerprint was unchanged, and `MATCH '68'` still found the row after its next update.

- **Fix:** the fingerprint also covers every stored column of the table's row. The query plan must show that the content is
  one lookup of that rowid in one table. Otherwise no row of computed content is skipped.
- **Test:** `repeated_check_refuses_an_updated_row_with_unchanged_current_text`.
- **Cost:** one more lookup for each compared row, and an update of any column makes the pause check that row. With a join, a
  subquery or another key, the pause repeats the first check, which took about 50 s for 100,000 rounded prices.

That check also found that one formatted value without terms, such as `'-'`, stopped writes for 37 s
(`tokenless_value_pauses_cutover.py`). Its phrase query matched nothing, which counted as a rebuild, so all later rows were compared
again. A column without terms is now verified only by its number of terms.
Test: `repeated_check_with_a_value_without_terms_reads_no_entries_of_other_rows`.

## Left open

The first three are expected failures of `import_keeps_stale_external_fts5.py`.

- `--contentless`: the file does not say which values were indexed, so nothing can be compared. The only safe refusal would
  be that of every contentless index.
- `--no-sizes`: with `columnsize=0` and no offsets, nothing records a row's number of terms. The index's total stays too low,
  and a change that would make it negative fails.
- `--exponent`: beyond an exponent of about 30, SQLite 3.40.1 also misrounds values that are not near a tie. In a plain
  table, such a term cannot be told from a number that the application formatted itself.
- The pause still includes a term lookup, or a read of the whole index, for stale rows, and for late rows that phrase queries
  cannot verify: over 32 KiB in total or 1 KiB in a column, with `columnsize=0`, or without `detail=full`.
  `cutover_pauses_for_intact_fts5.py --stale` is the expected failure, with a pause of 5.5 s.
- If the first row whose `round` differs is written after the import's first check, the refusal follows the fence, and the source
  stays read-only until `cutover --undo`. `late_rounded_row_is_refused_behind_fence.py` is the expected failure. A check in
  `cutover` was not attempted: a row can still arrive between it and the fence. Accepting the row would give wrong answers.
- Other version-dependent expressions of a view are not compared, such as `printf('%.0f')`, which prints no decimal
  (`import_keeps_stale_fts5_of_view.py --printf`, an expected failure).
  And with `detail=none`, one rounding must still explain a whole row. One of those 800 files, with `detail=none` and
  REALs near a tie, fails the import with "database disk image is malformed" during the repair.
