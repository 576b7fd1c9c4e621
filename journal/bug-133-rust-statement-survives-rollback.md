# Bug 133: a Rust statement that is prepared before `transaction()` survives its rollback

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Symptom:** The statement autocommits, with no error. No script in `tests/cases` shows it yet.
- **Cause:** The client appears to run `transaction()` on a stream of its own, so the server sees two unrelated streams.
- **Fix:** open, and not attempted. Proposed: None is known in the server. Run every statement through the `Transaction`.
