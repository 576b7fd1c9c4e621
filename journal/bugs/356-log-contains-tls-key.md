# Bug 356: a malformed TLS key is logged in full

- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/authentication/log_contains_tls_private_key.py`.
- **Symptom:** a key file without its line breaks appeared in the log as byte values.
- **Cause:** the PEM parser's error quotes the malformed line.
- **Fix:** both PEM files report only an I/O error, a missing item, or that the file is malformed.
