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
