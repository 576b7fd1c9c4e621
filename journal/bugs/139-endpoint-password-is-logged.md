# Bug 139: a password in `--store-endpoint` was logged

- **Found by:** a model-run check of credentials.
- **Symptom:** with `http://USER:PASSWORD@HOST`, a store error had the password. By the source, `import` also wrote it to the source database and to its checkpoint.
- **Cause:** the S3 client's errors have the request's URL.
- **Fix:** `remove_userinfo` drops that part, which no request uses, before an endpoint is used or stored.
- **Tests:** `faults::error_omits_the_password_of_the_endpoint` in the store's `http` suite.
- **Cost:** none.
