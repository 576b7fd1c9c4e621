# Bug 380: uploads that have barely begun fail other tenants' sorts

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/uploads_fail_other_tenants_sorts.py`.
- **Cause:** each upload reserves its whole length of the temporary space.
