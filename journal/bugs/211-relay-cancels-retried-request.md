# Bug 211: a relay cancelled a request that its router had retried

- **Found by:** a model-run check of request leases. No release has it.
- **Case:** `tests/cases/replication/relay_cancels_retried_request.py`.
- **Symptom:** a router that was cut off from the owner lost its connection to the relay. The open transaction failed with `STREAM_EXPIRED`, although it was not idle and its owner had not changed.
- **Cause:** a relay sent `CancelLease` whenever its own lease had ended. A cancellation is final and covers every attempt, so the owner dropped the stream that the retry continued.
- **Fix:** a relay passes on only a real cancellation. Otherwise it sends `EndDeliveries`, which ends its own attempts as a closed connection would. Sending nothing would let a killed router's write commit for 2 s more.
- **Tests:** `transaction_continues_after_its_router_has_lost_a_relay`. `relayed_write_does_not_commit_after_its_routers_connection_has_closed` checks what must not change.
- **Cost:** one more peer message in version 3. If a router dies during a relayed request, its transaction ends at the idle timeout, as it does without a relay.
