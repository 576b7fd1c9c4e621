# Bug 12: a proxy's 200 page with an ETag counted as a stored object

**Found by** a model-run check of the store client against nginx's behavior.

**Cases:** `tests/cases/object_store/proxy_page_with_etag_acknowledges_upload.py`, `tests/cases/object_store/proxy_page_confirms_lease_revocation.py`, `tests/cases/object_store/proxy_page_confirms_shipping_notice.py`.

**Symptom.** Behind nginx with `error_page 502 =200 /maintenance.html`, a large commit was acknowledged without its layer, a revocation that was never stored fenced a group, and `restore` returned an old state.

**Cause.** An ETag was taken as proof that the store had answered. nginx sends one with every static file.

**Fix.** The HTTP layer, through which every request passes, retries a successful PUT whose reply has a body, since S3's has none. It also retries a GET that returns an HTML document or the ETag of the last rejected page: a conditional write reads its key after a failure, and would take the page for another writer's object. A rejected page no longer sets the clock.

Not chosen: requiring `x-amz-request-id`, or rejecting `text/html` on an empty reply to a PUT. The S3 API requires neither of a compatible store. So a proxy that answers 200 with an ETag and an empty body cannot be told from the store. A page of another type that no PUT has met yet fails the object's checksum, which is an error.

**Tests.** `proxy_page_with_etag_does_not_acknowledge_a_write` and `proxy_page_with_etag_is_not_returned_as_an_object` in `crates/pagefill-store/tests/http/mock.rs`.

**Cost.** None.
