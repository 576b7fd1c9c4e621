# Bug 490: an overflowing duration panicked an admin handler

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/administration/overflowing_duration_panics_handler.py`.
- **Symptom:** the connection closed without a response to `18446744073709551615s 1000000000ns ago`.
- **Cause:** `humantime::parse_duration` panics if a carry of exactly one second overflows. A duration just below that
  was accepted, and overflowed when a background task added it to the time, as with `--rebalance-interval`.
- **Fix:** `pagefill_duration::parse_duration` refuses the overflow, and clamps a duration to a million years. The admin
  API, `statement_timeout`, the options of the servers and the commands, the store's HTTP options and the C library's URL
  use it. It has its own crate, so that the C library does not link the stored formats.
- **Tests:** `overflow_is_an_error_and_a_huge_duration_is_clamped`, `limits::tests::overflowing_timeout_is_an_error`.
