# Bug 202: a replicated owner whose PUTs stalled held writes for 65 s

- **Found by:** a model-run check of recent fixes. No release has it.
- **Case:** `tests/cases/object_store/stalled_puts_hold_replicated_writes.py`.
- **Symptom:** only the owner's PUTs got no reply. Once the bucket was 4 MiB behind, no write ended for 65 s, and the
  tenant did not move.
- **Cause:** since bug 126's fix such writes wait in `wait_for_shipping`. They are durable on their group, so they did not
  count as stalled.
- **Fix:** `Replica::is_stalled` also holds when the oldest unstored commit is 5 s old and the lag is over its bound. The
  test writes of the owner and a peer then decide, as at `bucket`.
- **Tests:** `replicated_owner_without_store_writes_is_replaced_once_its_writers_wait_for_the_bucket`.
- **Cost:** such a tenant causes test writes during a store outage or on a saturated link.
