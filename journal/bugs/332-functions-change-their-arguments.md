# Bug 332: the added functions altered blobs, large integers and reals

- **Status:** fixed.
- **Found by:** a model-run check of the added functions.
- **Symptom:** `hex(repeat(x'FF', 2))` had replacement characters, `bitxor('9007199254740993', 0)` was rounded, and `md5(1e-5)` differed from the hash of its text.
- **Cause:** arguments went through Rust's conversions.
- **Fix:** integers and the text of reals are those of `CAST`. With a blob, `reverse`, `repeat`, `lpad` and `rpad` count bytes and return a blob. They refuse text that is not UTF-8.
- **Tests:** `tests/cases/sql/functions_change_their_arguments.py`; `arguments_are_converted_as_by_cast` in `crates/pagefill-functions/tests/functions.rs`.
- **Cost:** an index or a stored column over such a call has the old results until it is rebuilt. The changelog has that step.
