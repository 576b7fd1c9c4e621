# Bug 279: slow PUTs fail every request to ship a busy tenant's commits (fixed)

- **Found by:** a model-run check of backups.
- **Case:** `tests/cases/backup/slow_puts_fail_shipping_request.py`.
- **Symptom:** while each PUT took 2 s, `verify` of a `replicated` tenant that kept writing failed in 3 of 3 runs with
  "no server has shipped the acknowledged commits". `restore` and `copy` send the same request.
- **Cause:** `answer_shipping_request` timed out after 1.8 s. Each retry waited for the newest commit, which needed another PUT.
- **Fix:** its timeout is 15 s, which exceeds the requester's 10 s. The owner still confirms its ownership after it has listed the notice.
- **Test:** `busy_owner_answers_a_shipping_request_despite_slow_puts` in `crates/pagefill-cluster/tests/bounded_waits.rs` failed without the fix.
- **Measured:** 3 of 3 runs pass with PUTs of 2 s, and narrowly with PUTs of 3 s. With 4.5 s, all 3 reach the requester's documented timeout of 10 s.
- **Cost:** while PUTs stall, up to 19 tasks wait for each notice, instead of 3.
