# Provisioning through the admin API

## Problem
A SaaS creates a tenant at each sign-up. That took bucket credentials for an import, a restore or the `fork` command, and
the cluster key for a token. A fork made about 15 round trips to the store in sequence, and two more for each ancestor.

## The fork's round trips
| Round | The new name | The source |
|---|---|---|
| 1 | Manifest, log listing, cluster version | Manifest and boot pack |
| 2 | Pending manifest | Log listing |
| 3 | Sweep request | Log records |
| 4 | The tail's layer | Every origin's manifest |
| 5 | Boot pack, registry entry | Every origin's pin |
| 6 | Activation, on the version that round 2 returned | |

Each change of epoch in the tail of the log adds a round. A server withdraws the sweep request after its response. For a `replicated` source it asks the owner directly to ship
its commits; the notice in the bucket waits for the owner's next listing. The writes and their order are otherwise as before.

| `PUT`, seconds, median / maximum | `e4f45971` | `1066892c` |
|---|---|---|
| Empty tenant | 0.57 / 0.58 | 0.31 / 0.35 |
| Fork | 0.84 / 0.98 | 0.41 / 0.48 |
| Fork at depth 40 | 2.53 / 2.94, with 22 layers | 0.43 / 0.72, with 42 layers |
| Fork of an idle `replicated` tenant | 1.76 / 1.90 | 0.41 / 0.50 |
| The same right after a write | 1.65 / 1.69 | 0.53 / 0.57 |
| 32 forks of one source at once | 1.34 / 2.47 | 0.92 / 2.05 |

Each is 5 to 9 requests in one run of `pagefill dev` with the store's default latency, on a busy machine. The changes
were not timed one by one; by count, overlapping saves seven round trips and the later withdrawal two.

Concurrent forks then lost their time in the source's manifest: 12 at once took 7 to 40 round trips in virtual time, as
one compare-and-swap won each round. A server now writes all waiting pins together (`ebdce792`), and 32 forks at once
took 0.37 / 0.44 s. In that run depth 40 took 0.49 / 0.58 s. Forks through different servers still conflict.

## Uploads and downloads
Both stage the file in `TMPDIR`. An import's checks need the whole file, and layers are ordered by B-tree, so sending
pages in file order would read most segments many times. The cost is a size limit, and a download whose first byte waits
for the restore. The checks run in the server, since `curl` runs none.

| Command with `--url`, development build, one run | 8 KB | 192 MB | 1.03 GB |
|---|---|---|---|
| `import` | 0.47 s | 4.1 s | 10.2 s |
| `restore`, byte-identical | 0.22 s | 1.4 s | 7.4 s |
| `fork` | 0.43 s | 0.42 s | 0.47 s |
| The server's peak memory so far | 49 MiB | 299 MiB | 527 MiB |

A download is a `GET`, but refuses a read-only admin token, which operators have given to monitoring systems.

## OpenAPI
`utoipa-axum` registers each route from its handler's annotation, so a route cannot be missing from the document. A test
calls every operation, and validates requests and responses against schemas that it first closes to unknown fields.

## Behavior that the OpenAPI description omits
- A status request can take 4 s to find that an owner has stopped.
- `gc` waits 5.5 s for the readers of the objects that it deletes.
- `restore-points` returns 20 points by default and at most 10,000. `may_have_later_commits` says whether a `replicated` tenant may have more.
- A complete tenant's local file is named `pages.incomplete` while it has unsynced writes.
- To drain a server that has run before, that server reads every tenant's log to find those that need its disk.
