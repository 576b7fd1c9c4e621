# Bug 554: a write that was abandoned under a refused token blocked its tenant on the proxy

- **Status:** fixed. `0059abb1` does not have it; by reading, it came with the settlement of abandoned writes in `bea678ab`.
- **Found by:** a model-run check of request histories with tokens, after a deletion and a new creation.
- **Case:** `tests/cases/authentication/refused_token_blocks_proxy.py`.
- **Symptom:** every request of the tenant through that proxy waited for about 60 s. A client needed no valid token to cause it.
- **Cause:** the settlement uses the write's own token. Its refusal was no verdict, so all waited for the write's deadline.
- **Fix:** the refusal ends the wait of other requests. An invalid token never ran, and a revoked one commits nothing more.
- **Cost:** if the token has expired meanwhile, a delayed copy can commit until its deadline, as it can for other clients.
