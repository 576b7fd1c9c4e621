# Bug 334: without `User-Agent`, `django-libsql-backend` was served

- **Status:** fixed, as far as a server can.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** behind a proxy that removes the header, the driver dropped updates after one lost connection.
- **Cause:** requests without it were exempt from the [refusal](../refused-drivers.md), for programs on `http.client`.
- **Fix:** the exemption is removed. Such a program's request can equal the driver's byte for byte.
- **No fix is possible** for a program that ignores the refusals. After a commit loses its connection, the driver reports later updates as applied and sends no request for them. That commit can be its first request, so no response is involved. `--lost-commit` counts the requests, and stays an expected failure.
- **Tests:** `tests/cases/clients/django_libsql_drops_writes_without_user_agent.py`, `crates/pagefill-server/src/sql/tests/refused_drivers.rs`.
- **Cost:** a program that posts the output of `json.dumps` to `v1` with `http.client` must add `want_rows` after `sql`, or use `v3/pipeline`.
