# Bug 364: a cold list with a JSON field takes a round trip for each row

- **Status:** fixed.
- **Found by:** a model-run check of speed.
- **Case:** `tests/cases/overload/json_column_costs_round_trip_for_each_row.py`.
- **Symptom:** a cold list of 50 rows that selected `details ->> 'state'` took 2.5 s, against 87 ms for the whole column.
- **Cause:** a fabricated value ended a pass of run-ahead at its first missing leaf. It made a function or a constraint fail, or satisfied a `LIMIT`. Or it failed a filter, so that the pass never reached the next table of a join.
- **Fix:** the connections of run-ahead ignore those errors, and know which values are fabricated. See [Fabricated values](../fabricated-values.md).
- **Tests:** `crates/pagefill-sqlite/tests/run_ahead/fabricated_values.rs`.
- **Cost:** a `LIMIT` behind a filter on an omitted column reads about twice its rows. A statement that will fail on true data fetches the pages of one that succeeds.
