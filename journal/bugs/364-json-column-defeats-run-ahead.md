# Bug 364: a cold list with a JSON field takes a round trip for each row

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of speed.
- **Case:** `tests/cases/overload/json_column_costs_round_trip_for_each_row.py`.
- **Cause:** by reading, a sketch's fabricated value is not JSON, and the function's error ends the pass.
