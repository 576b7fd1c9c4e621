# Bug 377: one keyed write loads ten minutes of responses

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/first_keyed_write_loads_all_responses.py`.
- **Cause:** a new owner reads whole key archives to learn their keys.
