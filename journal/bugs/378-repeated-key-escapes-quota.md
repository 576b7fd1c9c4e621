# Bug 378: repeated keys escape the CPU quota

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/repeated_key_escapes_cpu_quota.py`.
- **Cause:** a recorded response is sent before the admission.
