# 45. Some math functions differed from SQLite's

- **Found by:** a model-run check against specifications.
- **Cases:** `tests/cases/sql/inverse_hyperbolic_functions_differ_from_sqlite.py`
- **Symptom:** an exported index on `asinh(value)` failed `integrity_check`. `log(0.5, 2)` and `atan('1e999')` were NULL.
- **Cause:** Rust computes `asinh`, `acosh` and `atanh` by its own formulas; SQLite calls the C library.
- **Fix:** call the C library, and follow SQLite's rules for the base of `log` and for numeric text.
- **Tests:** `math_functions_have_the_results_of_sqlite` in `crates/pagefill-sql/tests/session/dialect.rs`.
- **Cost:** an existing index on one of these functions needs `REINDEX`.

The server now builds SQLite with `SQLITE_ENABLE_MATH_FUNCTIONS`, and its own implementation is deleted. The test passed unchanged.
