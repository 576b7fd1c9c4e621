# Bug 282: `quota` with an invalid size exited with 1

- **Found by:** a model-run check of the operator's commands.
- **Case:** `tests/cases/administration/operator_command_gaps.py quota`.
- **Symptom:** `pagefill quota shop abc` exited with 1 instead of 2, and its message ended with "at line 1 column 20".
- **Cause:** only the server parsed the size.
- **Fix:** the argument parser validates it too.
- **Test:** `invalid_quota_is_an_argument_error`.
- **Elsewhere:** only the server refuses a quota of 0 and an invalid time of `usage`, so those exit with 1.
- **Cost:** none.
