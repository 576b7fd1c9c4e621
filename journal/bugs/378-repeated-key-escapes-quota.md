# Bug 378: repeated keys escape the CPU quota

- **Status:** fixed.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/repeated_key_escapes_cpu_quota.py`.
- **Symptom:** four clients that repeated one key with a response of 16 MB used over ten times their tenant's CPU quota, and `usage` did not count it.
- **Cause:** a recorded response is sent before the admission.
- **Fix:** each one is charged to the quota and to the usage, by its size. A copy with a key is refused, before its response is loaded, once recorded responses alone have used up the quota. So other load never keeps a client from learning an outcome. A router's own retry is not refused, as that would deny its earlier attempt. The case now uses 0.10 cores under a quota of 0.05, with its burst and its refusals.
- **Test:** `recorded_responses_count_against_the_cpu_quota` in `crates/pagefill-cluster/tests/cluster/keys.rs`.
- **Limit:** the charge is an estimate of 2 ns for each byte, which counted 0.63 of the case's 0.8 s. Recorded responses still wait for no turn.
