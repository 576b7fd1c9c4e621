# One key, and tokens signed by it

## Problem

A fleet has 40,000 tenants and 600 servers. Any server must check any tenant's credential, inside a 200 ms failover budget of which store round trips already use 135 ms. Servers must also authenticate each other.

## Options

| Option | Why not |
|---|---|
| Tokens or their hashes in the bucket | Revocable, but a cold check costs a store round trip of 30-80 ms, at the worst moment, and fails when the store is down |
| HMAC tokens | Cheaper, but libSQL deployments use EdDSA, and a verifier could never be separated from the signer |
| Separate files for the token key, an admin password and a peer certificate authority | Three secrets to distribute and three ways to misconfigure. Every server would hold all three anyway |
| One secret, with HKDF deriving the Ed25519 seed and the peer key (built) | No revocation of a single token, and rotation needs a restart of the cluster |

These were weighed, not benchmarked. Verified tokens are cached by their full text, so a WebSocket can check expiry on every request without repeating the signature check. Only valid tokens enter the cache, and it is cleared at 65,536 entries.

## Decisions at the edges

- The admin credential is a token with its own claim. In libsql-server a token that names no namespace is not confined to one; here it permits nothing, so a missing claim never widens access.
- `/metrics` and the status page's data need a token, because they name tenants and servers. A read-only admin token exists so that Prometheus cannot delete a tenant.
- Loopback is not private from a browser. Hrana accepts a POST without `Content-Type`, and WebSockets ignore CORS, so with `--no-auth` any web page could run SQL on a developer's machine. Restricting `Host` is impossible, since its first label selects a tenant. Requests with a non-loopback `Origin` are refused instead.
- Plain HTTP beyond loopback needs `--no-tls`. A warning would be missed, and bearer tokens can be replayed.
- `OUTCOME_UNKNOWN` is status 500, not 503 or 504: proxies commonly retry those, and a retry could apply the write twice.

## Revocation, and the token of a deleted tenant

A token named a tenant and nothing else. So it opened the next tenant of that name, which may be another customer's, and a leaked one could be ended only by replacing the key. The manual stated both as limits, which is why no test treated them as defects.

| Option | Why not |
|---|---|
| A generation number in the token | Exact, but `pagefill token` would need a server or the bucket, and a token made with only the key file would fail for a reused name |
| A list of revocations that every server caches | It grows with every deleted name, and a server with a stale copy lets the old token in. Bounding that needs a lease |
| A revocation record in the tenant's log | Linearizable, but it needs a new kind of commit, and the deletion case needs the manifest anyway |
| **`iat` in the token, and `tokens_valid_from_ms` in the manifest** | Chosen. No request is added to a failover, since the manifest is already open |

The server that executes the request makes the comparison, after the lookup of a retried write. Only it knows which tenant of the name it serves, so no race with a re-creation exists. A token without `iat` counts as time 0: existing tokens work until the tenant's first revocation or deletion.

The next tenant takes the time of the *deletion*, not of its creation, so that "issue a token, then create" keeps working. A failed import changes nothing, and a tenant that is brought back keeps its own value, unless another has had the name meanwhile, whose tokens would then open it. `iat` has milliseconds, because a script deletes, creates and issues within one second.

The price is a dependence on the issuer's clock. A token dated ahead would survive a revocation, so one that is over 2 s ahead of the store's clock is refused. One that was ever accepted is then covered by any revocation 2 s later.

A revocation swaps the manifest and tells every member to read it again. It fails, and asks to be repeated, if a member of the tenant's group does not confirm.

## Rotation

The key file holds several keys. Tokens are simple: the first key signs and all verify. Peers were the hard part. My first plan was that a server presents its oldest key and trusts all. That works while a key is added, and fails while one is removed: a server with both presents the old key to a server that has dropped it. Now the client names a key before the handshake and tries its keys newest first, which costs a second handshake only while the servers differ.

Closing the connections of a retired key at once would lose the calls in flight. Both ends stop sending new calls on them, and close them 30 s later.

The mistake that causes an outage is to remove the old key before every server has the new one. A server that is about to drop a key first asks every member for its key ids, and refuses if it would share none with one of them.

Polling the file was rejected: a half-copied file can be valid, and the operator would not learn when all servers have it. SIGHUP reloads one server. It used to end the process without a handover, which no test had sent. Log writes no longer panic when the terminal has gone, since a server now outlives it.

`crates/pagefill/tests/cli/credentials.rs` rotates the key of three to five servers under checked writes, with no failed request. With the comparison of issue times removed, both revocation tests fail.

## Details of the result

- `pagefill keygen` writes 32 random bytes in Base64, with mode 0600. Any random line of at least 32 printable ASCII characters works; a byte order mark and line ends are ignored. HKDF-SHA256 derives the Ed25519 key and the peer key from it.
- A key file holds up to 8 keys, one on each line. A server that starts with no key of the running servers exits with an error.
- Retired keys are recorded in `cluster/keys`, and `key reload` refuses a file with one. To use one again, delete that object and restart the servers.
- `id`, `a` and `exp` mean what they do in libsql-server.
- `pagefill revoke` takes 5 s, or until the tenant's group has replaced a member that is down.
- With `--no-auth`, a `Host` with a period is refused unless it is an IP address or under `localhost`.
- Libraries never log at the `trace` level. The request log holds the method, path, status and duration.
