# Bug 120: the Django backend went on without its `init_command`

- **Found by:** a model-run check of the changes to the clients.
- **Cases:** `tests/cases/clients/django_loses_init_command.py`.

## Symptom

After a stream expired, later statements ran with the default pragmas, and a DELETE cascaded.

## Cause

The backend opened a new stream after any failed request, and ran the commands only for the first.

## Fix

Every new stream runs them. A connection that has run other pragmas or created temporary objects cannot be restored, so it fails until it is closed, and tells Django that it is unusable.

## Tests

`tests/clients/test_django.py`: `test_new_stream_runs_the_init_command_again`, `test_connection_that_loses_a_later_setting_must_be_replaced`.

## Cost

A worker that sets pragmas itself must close its connection after a failure.
