# Bug 132: two failures in quick succession fail plain requests

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/replication/double_failure_fails_requests.py`.
- **Symptom:** Killing the owner, and the standby 50 to 150 ms later, fails writes and even reads with `OUTCOME_UNKNOWN`. The fix of bug 48 caused this.
- **Cause:** The limit counts every server that ends while it has the request, even if that only waits for a takeover.
- **Fix:** the limit is three servers, and a read never gets `OUTCOME_UNKNOWN`. Counting only the servers that ran the request would not help: the standby does run it, and a router sees the same closed connections whether the request ended two servers or two failures did.
- **Tests:** `routing::request_outlasts_the_loss_of_two_servers_that_have_it`. `request_that_ends_its_server_ends_two_at_most` required the opposite result for the same two failures, and now requires exactly three.
- **Cost:** a request that does crash its server ends three, not two. None is known since bug 48.
