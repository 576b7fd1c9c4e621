# Suspected bugs in pages, operations, peers and the store

A model-run check of suspicions that earlier checks had left. "By reading" means that nothing was run.

## Reproduced and fixed

| Suspicion | Result |
|---|---|
| A copy's reserved tombstone lets an origin release a fork's pin | Bug 151. Without a late PUT it is harmless: the copy keeps what the source keeps, and the next round pins again |
| `revoke` misses a server that is cut off for over 15 minutes | Bug 152, which names the case that remains |
| A cutover through a symlink skips the wait for Litestream | Bug 153 |
| A 0.1.0 server restarts during a new server's probe | Another path to bug 77. The new server now lists the records again after each probe: `membership::server_of_version_1_is_refused_if_it_restarts_during_the_probe` |
| `serve` blames a concurrent write on a store that needs `If-Match` without quotes | Bug 171 |
| The demo's NEW OWNER column is mostly blank | Bug 172 |
| A row above `--max-value-size` is written between an import's check and its cutover | Bug 229 |
| A copy orders a cutover's claim and its tenant's manifest wrongly | Bug 231: a tenant is copied only after its claim. By reading, a claim without its tenant is safe, but `cutover --undo` against the recovered cluster may need `--force` |
| Delete markers time listings out | Bug 252 |
| A restore in place fails with "object does not exist" during rapid compactions | Bug 256 |

## Settled by earlier fixes

| Suspicion | Result |
|---|---|
| A statement journal is read back unchecked | Bug 2: it is in memory, or in a verified file |
| `sync` skips `fdatasync` when `rename` or `set_len` fails | Bug 3: it does, and no read depends on it |
| `stage_page_batch` races a restore in place | Fixed with bug 3 |
| Write errors with over 1,024 open tenants | Fixed with bug 3 |
| Late `Drain` and `fill/pause` messages | Both need a lease, and `late_requests.rs` tests both |
| `usage` and `drain` use the cached members | Both list the bucket. `drain` uses the cache if that fails, and to find another running server; a stale cache there refuses the drain |
| One `Date` in the future locks out new tokens or deletes lease revocations | Bug 30: the clock steps only after 8 replies in a row agree. Eight wrong ones are believed, and by reading have both effects |
| Busy writers starve a cutover's lock | Bug 112 |
| A `VACUUM` after a cutover is reported as lost commits | Bug 24: it is refused |
| A server that is cut off from owner and standby fails writes | Bug 96 |

## Slow shutdowns

SIGTERM to the owner of a tenant under writes, among four servers of `b7658d8`, once at each level. No acknowledged row was lost in the 28 runs.

| Condition | Time to the exit |
|---|---|
| No fault, also together with the standby | 0.7 to 1.2 s |
| One or both peers frozen, or both killed | 2.0 to 4.8 s |
| The store is down or stalled for 5 s | 5.6 to 6.2 s |
| No peer is reachable, or all servers stop together | 15 to 16 s, as the last requests wait out their routing timeout |
| Only this server lacks the store | 19 s |
| The store stays down, and a server outside the group stops instead | 10 to 15 s |
| The store stays down or stalled | 36 s once, and three times the 60 s of `--shutdown-timeout`, with status 1 |

So shutdowns of 30 s or more took a store outage. The timeouts of up to four rounds of handovers, of the record's deletion and of the usage upload add up. That is within the documented `--shutdown-timeout`, and docs/cli.md describes it. An earlier exit would stop a `replicated` tenant that still works, and lose the handover if the store returns. [Bug 509](bugs/509-slow-shutdown-without-store.md) has since shortened the other shutdowns.

## Reproduced and open

The README's known issues list both. Neither loses data or gives a wrong answer.

| Suspicion | Result |
|---|---|
| A 307 on PUT fails | [Bug 259](bugs/259-redirected-put-is-refused.md) |
| A tenant's writes do not maintain the page checksums of SQLite's checksum VFS | True in a run: that VFS fails to read the restored file until `PRAGMA checksum_verification = OFF; VACUUM`, after which it has every row |
