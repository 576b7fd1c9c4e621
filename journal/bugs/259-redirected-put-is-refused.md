# Bug 259: a store that redirects writes is refused (open)

- **Found by:** a model-run check of the store client.
- **Case:** `tests/cases/object_store/redirected_put_is_refused.py`, an expected failure.
- **Symptom:** behind a proxy that answers with HTTP 307, `serve` and `import` exit at once with `PutObject: HTTP 307`.
- **Cause:** by reading, `object_store` gives `reqwest` the body of a PUT as a stream, which cannot be sent again.
- **Considered, and not built:** following the redirect. A signature covers the host and the path, so the request would
  have to be signed again, and tenants' pages would go with it to any host that a reply names. Following only within the
  endpoint's origin is safe, but would not help with a redirect to another endpoint.
- **Remedy:** give the redirect's target as `--store-endpoint`, as the case's `--control` does.
- **Examined again, by reading:** the case's redirect changes the origin, and nothing in a reply tells an intended target
  from another. Only the operator can name it, which `--store-endpoint` already does. No code was written.
- **Since [bug 357](357-redirect-gets-security-token.md):** the redirect of a GET is refused too.
