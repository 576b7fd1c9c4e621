# Bug 301: a gateway's 403 counted as a settlement

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** after a cancelled write, the same connection read no row and inserted it again. The delayed write then committed too.
- **Cause:** any error that a retry could not cure ended the settlement. The client also took every 4xx of a gateway as proof that the request had not run.
- **Fix:** only a recorded response, `NOT_APPLIED`, `STREAM_EXPIRED`, an obsolete key, a missing tenant or the end of the deadline settles a write. A gateway's status proves something only if HTTP decides it from the request's head or size.
- **Test:** `tests/cases/clients/failed_settlement_counts_as_settled.py`, `refusal_of_a_gateway_proves_nothing_about_a_write`, and the planted bug `SettledByGateway`.
- **Cost:** a write that a gateway keeps refusing with 400, 403, 408 or 429 is repeated until its timeout, and gets `OUTCOME_UNKNOWN`.
