# Bug 357: a redirect gets the store's security token

- **Found by:** a model-run check of suspected bugs.
- **Case:** `tests/cases/authentication/redirect_leaks_security_token.py`.
- **Symptom:** the target of a redirected GET received `x-amz-security-token`.
- **Cause:** the HTTP client of `object_store` follows redirects, and removes only `Authorization`. It has no option for that.
- **Fix:** `pagefill-store/src/http_client.rs` builds the client from the same options, without redirects.
- **Cost:** a store that redirects only its GETs no longer works. `--store-endpoint` must name the final address, as it already had to for PUTs.
