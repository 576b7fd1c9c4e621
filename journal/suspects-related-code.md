# Other code with the causes of known bugs

A model-run analysis of `2c31e40` grouped its bugs by cause, and named other code that might have each mistake. A later model-run check read all of that code again at `680f6f9`.

**That check ran nothing.** "Case" means that an earlier check reproduced the suspicion, and that `tests/cases` has its script under the bug's number. Every other result is **by reading** alone.

| Cause | Suspicion | Result |
|---|---|---|
| Late requests | A late restore or deletion runs | Fixed, bug 9, case: the final seal needs the request's lease |
| | An unchanged retention does not fence a late change | Fixed, bug 9, case. A quota or revocation always writes a new revision too |
| Writes are admitted once | `COMMIT; BEGIN IMMEDIATE` is never checked | Fixed, bug 13, case |
| | A queued writer is checked before its wait | Fixed, bugs 13 and 140: `WriteChecks` runs with the lock held |
| SQLite's state is ignored | `RELEASE` counts as a transaction's end | Fixed, bug 18, and [tried again](suspects-sql.md) |
| A stream ends unnoticed | `v1/batch` acknowledges what it rolls back; a refused `BEGIN` does not fail its stream | Fixed, bug 21, cases |
| | A failed `hello` overtakes a commit's response | Fixed, bug 32, case |
| | A refusal drops the owner's connection of a stream | It can, but not silently: `Streams::resume` then fails that baton with `STREAM_EXPIRED`. Bug 19 fixed the `ROLLBACK` that hid this |
| | A failed cursor drops its baton | Fixed, bug 83: the stream keeps the expired baton |
| Work without a timeout | `Acquire` runs fatal SQL on every candidate | Fixed, bug 48: `TrackedSql` covers it |
| | Async workers parse large messages | Requests: fixed, bug 51. One response is still parsed there, [with a bound](suspects-earlier.md) |
| Buffers without a budget | A cursor's errors pass its quota | Fixed, bug 50 |
| | Bodies are parsed before admission | Fixed: a body has a reservation (bug 64), and `parse_json` takes permits for its tree |
| | Streams skip admission | On purpose, as one may hold the write lock. A tenant has 256, with one request each |
| | The queue of peer replies has no limit | Unchanged, [with a bound](suspects-earlier.md) |
| Unbounded waits | Failed listings run one at a time | Fixed, bug 60 |
| | A handover waits with the write lock | Unchanged, [with a bound](suspects-earlier.md) |
| | A closure holds the directory lock on a stalled disk | Fixed, bugs 66 and 189 |
| | `announce_manifest` ignores its deadline | Fixed: each notice has `NOTICE_TIMEOUT` |
| Silence counts as proof | A proxy's 200 confirms a revocation | Fixed, bug 12, case |
| | A missing manifest releases unshipped commits | Fixed, bug 11, case |
| Pings count as health | A peer without outgoing connections stays | Fixed, bug 65 |
| | A change of group or a move seals in a store outage | Fixed, bugs 72 and 223, unless the outage begins just after the test write |
| Local bytes are trusted | An import's mirror or copy, `VACUUM`, `ALTER COLUMN`, cursors and dumps | Fixed, bug 2, cases |
| `copy` is not fenced | It overwrites a recovered log | Fixed, bug 26, case |
| | It writes a pin or the write version without its claim | Fixed, bug 26: both check the claim between a read and a compare-and-swap |
| | It deletes a layer that failed verification | Cannot happen since bug 92: it repairs the layer |
| | It unregisters a recovered cluster's tenant | Narrowed by bug 28; see below |
| | It trusts the records of an abandoned history | Fixed, bug 25; see below |
| Collection trusts hints | `copy` omits a large commit | Fixed, bug 5, case |
| | An unlisted, closed tenant never expires | Fixed, bug 28 |
| Credentials are checked once | `key reload` uses the cached members | Fixed, bug 53, case; see below |
| | `usage` and `drain` do | Fixed: both [list the bucket](suspects-operations.md) |
| Import infers | A creation gets a false 409; `import --all` skips a deleted tenant | Fixed, bug 46, cases |

## What remains

Tests have since reproduced all three.

- A DELETE of `tenants/NAME` that arrives after the name was created again hides that tenant from `list` and `usage` until the next sweep. This part of [bug 28](bugs/028-late-delete-unlists-tenant.md#the-lists) is open.
- `copy` kept a record if the source lost it and filled its slot again between the copy's GET and PUT. [Bug 277](bugs/277-copy-keeps-abandoned-record.md) fixed that.
- A server's check that its reloaded keys cut off no peer asked the cached members. [Bug 278](bugs/278-key-check-misses-new-server.md) fixed that. The check still passes if a peer does not answer.
