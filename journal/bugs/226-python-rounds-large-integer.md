# Bug 226: Python's `libsql` binds an integer outside 32 bits as a float

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/python_rounds_large_integer.py`, as an expected failure.
- **Symptom:** the parameter `2**53 + 1` is stored as `2**53`, and its `typeof` is `real`. A local database gets the same value.
- **Cause:** `execute` in the package's `src/lib.rs` tries to convert a parameter to `i32`, and then to `f64`.
- **Proof:** the case records the requests with a proxy. They equal those of a correct program that binds the float `2.0**53`.
- **Advice:** bind `str(value)`, which an `INTEGER` column converts exactly, as the case's control shows.
