# Bug 380: uploads that had barely begun failed other tenants' sorts

- **Status:** fixed.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/uploads_fail_other_tenants_sorts.py`.
- **Symptom:** beside 16 uploads of 1 GiB, another tenant's sort got `SQLITE_FULL`, and an upload of 4 KiB got 413.
- **Cause:** each upload reserved its whole length under a new name, and so had a share of its own. Two tenants could likewise fill any `ByteBudget`, with half each.
- **Fix:** all uploads and downloads count as one tenant, and divide that share among their tenants in a second budget. One that does not fit yet gets `OVERLOADED` before its body is read. In every `ByteBudget`, a tenant may now use at most 7/8 of what the others leave, as in SQLite's heap, so the largest users are refused first.
- **Not chosen:** reserving bytes as they arrive. Parallel uploads would then fail when they are half done.
- **Test:** `crates/pagefill-scratch/tests/temporary_space.rs`, and the tests of `byte_budget.rs`.
- **Cost:** by default, seven transfers of 1 GiB fit at once, or one of 4 GiB and one of 3.5 GiB. Sixteen and four did.
