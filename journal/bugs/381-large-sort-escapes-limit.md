# Bug 381: a large tenant's sorts escaped the temporary limit

- **Status:** fixed.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/large_tenant_sort_escapes_temporary_limit.py`.
- **Symptom:** a runaway `INSERT ... SELECT ... ORDER BY` in a tenant of 160 MB took over 1 GiB of the data directory, under a limit of 128 MiB.
- **Cause:** each of its files could have 4 GiB or more, and nothing limited their sum.
- **Fix:** a tenant's files in the data directory have four times its size together. Their further bytes count toward its share of `--max-temporary-size`. A fixed limit alone would refuse the `VACUUM` of a large tenant.
- **Test:** `crates/pagefill-scratch/tests/temporary_space.rs`.
