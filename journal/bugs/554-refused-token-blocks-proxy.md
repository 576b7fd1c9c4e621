# Bug 554: a write that was abandoned under a refused token blocked its tenant on the proxy

- **Status:** fixed for clients with another token. `0059abb1` does not have it; by reading, it came with the settlement of abandoned writes in `bea678ab`.
- **Found by:** a model-run check of request histories with tokens, after a deletion and a new creation.
- **Case:** `tests/cases/authentication/refused_token_blocks_proxy.py`.
- **Symptom:** every request of the tenant through that proxy waited for about 60 s. A client needed no valid token to cause it.
- **Cause:** the settlement uses the write's own token. Its refusal was no verdict, so all waited for the write's deadline.
- **Fix:** a request waits only for the abandoned writes of its own token, and that token's refusal ends the wait.
- **The first fix** had only the second part. A model-run check then blocked the proxy with writes that servers refuse for other
  causes, such as a header of 418 kB (`refused_request_blocks_proxy.py`), and with a silent owner
  (`refused_token_blocks_proxy_in_failover.py`).
- **Cost:** a read with another token does not wait for a cancelled write, as those of other clients never did.
- **Open, not tried:** requests with the same token still wait if the owner is silent, or if servers refuse the write for its form. The
  expected failures are `refused_token_waits_in_failover.py` and `refused_request_blocks_shared_token.py`.
