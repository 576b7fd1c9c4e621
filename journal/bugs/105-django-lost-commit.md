# Bug 105: Django's driver dropped writes after a lost commit

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/django_drops_writes_after_lost_commit.py`, which uses the old driver and still fails.
- **Symptom:** after a server died during one commit, the connection's later writes succeeded and were never stored.
- **Cause:** `django-libsql-backend` 0.1.3 lets `RemoteDisconnected` escape from its commit before it leaves its
  transaction. Django rolls back only after a `DatabaseError`, so the driver buffers every later write.
- **Fix:** the manual now prescribes `clients/django`, which buffers nothing and raises `OperationalError` for every
  failure of the transport. No server can fix the old driver. The process can die after the kernel has accepted the
  request and before it sends a byte, which raises that exception whatever the server would have answered, and the
  driver then sends nothing for the writes that it drops.
- **Tests:** `test_writes_after_a_lost_response_are_stored` and `test_lost_transaction_commits_no_part` in
  `tests/clients/test_django.py`.
- **Cost:** applications must change `ENGINE`.
