# Bug 354: a revoked token fetches a cursor through the proxy

- **Status:** fixed.
- **Found by:** a model-run check of tokens and tenant separation.
- **Cases:** `tests/cases/authentication/revoked_token_fetches_cursor_through_proxy.py`.
- **Symptom:** a WebSocket got 18,270 rows 8 s after its token was revoked, or had expired.
- **Cause:** the check of bug 54 ran only for a grant with an issue time, which a proxy never has.
- **Fix:** a proxy always asks the tenant.
- **Cost:** up to one round trip for each `fetch_cursor` through a proxy.
