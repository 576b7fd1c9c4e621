# Bug 490: an overflowing duration panicked an admin handler

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/administration/overflowing_duration_panics_handler.py`.
- **Symptom:** the connection closed without a response to `18446744073709551615s 1000000000ns ago`.
- **Cause:** `humantime::parse_duration` panics if a carry of exactly one second overflows. A duration just below that
  was accepted, and overflowed when a background task added it to the time, as with `--rebalance-interval`.
- **Fix:** `pagefill_format::parse_duration` refuses the overflow, and clamps a duration to a million years. The admin
  API, `statement_timeout` and the options of the cluster and the commands use it.
- **Tests:** `duration::tests::overflow_is_an_error_and_a_huge_duration_is_clamped`.
- **Cost and limits:** the three timeouts of `pagefill_sql::Limits`, the store's HTTP options and the C library's URL
  still call `humantime` directly, so that text panics there when it is parsed.
