# Bug 121: the Django backend took a proxy's error for a definite failure

- **Found by:** a model-run check of the changes to the clients.
- **Cases:** `tests/cases/clients/django_proxy_error_hides_unknown_outcome.py`.

## Symptom

A server died during a COMMIT, nginx answered 502, and the error did not name `OUTCOME_UNKNOWN`. The block had committed.

## Cause

Every HTTP status counted as the server's answer.

## Fix

Only a body with the server's `code` and `message` does. Any other is an unknown outcome.

## Tests

`tests/clients/test_django.py`: `test_only_the_server_can_deny_that_a_request_ran`.

## Cost

None.
