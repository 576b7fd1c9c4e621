# Bug 257: one tenant's large responses failed other tenants' writes

- **Found by:** a model-run check of [suspects](suspects-groups.md).
- **Case:** `tests/cases/overload/large_responses_block_peer_connection.py --megabits 100`.
- **Symptom:** 16 clients read 30 MB at a time through one server. 114 of 120 writes of that server's own tenants failed
  with `UNAVAILABLE` or `OUTCOME_UNKNOWN`.
- **Cause:** a peer wrote whole replies in order, so its acknowledgements waited behind the responses.
- **Fix:** a reply of over 64 KiB travels in fragments, between which other replies pass. The caller allows that by a bit
  in its call id, which `2c31e40` never sets and only echoes.
- **Tests:** `smaller_replies_overtake_a_large_one`, bounded by `small_replies_do_not_starve_a_large_one` and
  `replies_to_an_earlier_release_are_whole`.
- **Cost:** the receiver copies a large reply once more.

The slowest request of the other tenants, in single runs on a busy machine:

| Link | Before | After |
|---|---|---|
| 1 Gbit/s | 5.6 s | 0.6 s |
| 100 Mbit/s | 60 s, with 120 errors in 360 | 0.8 s, with none |

At 100 Mbit/s the slowest large read took 48 s before the fix, and seven met the client's timeout of 60 s after it.
A round robin among the large replies had eight such timeouts in one run and none in another. The reads themselves need
19 s of that link; I have not found what uses the rest.

Requests stay in order, since an entry should not overtake an earlier one. With `--requests`, 16 clients that sent 7 MB at
a time delayed the other tenants by up to 2.5 s at 1 Gbit/s and 6.6 s at 100 Mbit/s. No request failed, but a larger
backlog would probably fail some.
