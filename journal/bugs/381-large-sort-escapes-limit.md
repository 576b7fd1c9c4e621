# Bug 381: a large tenant's sorts escape the temporary limit

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/large_tenant_sort_escapes_temporary_limit.py`.
- **Cause:** each of its files may have 4 GiB or more, and nothing limits their sum.
