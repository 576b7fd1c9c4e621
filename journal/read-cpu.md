# The CPU of a read

## The problem

On `0fdca77` a point read cost 179 to 200 µs of server CPU, against PostgreSQL's 39. The aim was half of PostgreSQL's figure. Profiles showed no single cost: two routers, three tasks, two thread switches, and futures of up to 22 kB that were copied at each step.

## The result

`pagefill-bench cpu --tenants 30 --duration 2s --postgres DIRECTORY`, on eight cores of a machine with a load average near 80. The new build has frame pointers and no LTO. It precedes the fair scheduler, and the client core is that of `ba42c1b`, which sends no idempotency key.

| µs of all servers | `ba42c1b`, one run | `e73ef20`, two runs |
|---|---|---|
| Client core, on the owner | 158 | 56, 55 |
| Hrana, on the owner | 152 | 54, 55 |
| Client core, forwarded | 227 | 131, 120 |
| Hrana, forwarded | 236 | 113, 129 |
| PostgreSQL in the same run | 52 | 52, 27 |

One run of `651feb7`, with the scheduler, gave 57, 51, 109 and 109 µs, beside PostgreSQL's 45.

Hrana's target of 60 µs holds on the owner. **Half of PostgreSQL's cost is not reached:** a read costs one to two times as much.

## Each change

A C client with 16 connections and a token read one `replicated` tenant of 7,000 rows, whose owner had one core. Figures are the owner's µs. The same binary gave 77 and 120 µs ten minutes apart, so only figures within one cell compare, and differences under 20% are noise.

| Change | Point read | Other reads |
|---|---|---|
| Neither axum's router nor the cluster's for a local read (`1a98be4`) | 113 to 77, two minutes apart | 20 rows: 224 to 131. The router of a forwarded read: 77 to 51 |
| Rows become JSON while the statement runs | 120 to 109 | 20 rows: 231 to 197. 1,000 rows of about 900 bytes: 5,619 to 2,429 |
| One flush for a WebSocket's ready responses, in the same build as the last | | Open, execute and close: 147 to 108 |
| SQL on the worker thread (`c03edcb`) | 109 to 56, five minutes apart | WebSocket: 108 to 51 |
| Checksums and the change counter stay in memory (`dea5a15`) | 52 to 51, and 56 to 62 | 20 rows: 129 to 124, and 131 to 116 |

- **A router never hedges a call to its own server,** so skipping it loses no failover path. The read runs in the connection's task and ends if its client leaves.
- **axum** cloned the state several times and boxed a future for each layer. Pipelines without an `Origin` now bypass it and call the same handler. Its layers therefore do not see them.
- **Rows.** For a large result, `serde`'s escaping and the size estimate each scanned every byte, and took 26% together. One vectorized scan now finds text that needs no escape. Other values still go through `serde`, and a test compares both encodings byte for byte.
- **File reads.** SQLite checks 16 bytes of page 1 in each transaction, which read and verified that page. It also evicted the thread's only cached block of checksums. Those reads were about 5% of the profile, which is below this machine's noise.

### Copies of futures
A preloaded `memcpy` counted bytes by caller. A forwarded read copied 364 kB, and a local one 50 kB, with the server's background work. `run_until_cancelled_owned` triples a future, an `async` block that awaits one doubles it, and a spawn copies the result ten times. Boxing before those steps left 113 and 35 kB. The owner also decoded each small pipeline twice, to see whether it reads a spool.

Over 60 alternated rounds of 2,500 reads without LTO, the median ratio of CPU time was 0.89 for a forwarded read and 1.01 for a local one. Two clusters of one binary differed by 2.5%. The router's write path was boxed afterwards, and was not timed.

## What remains

The profile of a point read after `c03edcb`:

| Share | Cost |
|---|---|
| 45% | The socket write. Over half of it wakes the client on loopback |
| 13% | `sqlite3_step`, with its page reads |
| 10% | The session, the sandbox and the response |
| 8% | Admission, the read lease and metering |
| 8% | The body, JSON decoding, the token and the SQL's classification |
| 16% | hyper, Tokio and the other system calls |

## What was not done, and wrong guesses

- **A binary framing, and caches of classified SQL.** JSON decoding is 2.2%, encoding 0.8%, the lexer under 1% and both token checks 0.8%. None pays.
- **A multiplexed framing** would share socket writes. A forwarded read shows the gain: its owner, whose peer connection is multiplexed, spends 10% on writes, and 32 µs in all against 42 for a local read. It helps only a client process with many concurrent requests to one server, and was not built.
- **Fat LTO with one codegen unit** had given about 10%. A build with it, beside one without, had not ended after eight minutes on 32 idle cores. Releases use thin LTO, whose gain has not been measured.
- **A cache of freed blocks before mimalloc** gained 5% for local and 6% for forwarded reads. mimalloc reuses a block only after the rest of its page, so 95% of `_mi_page_malloc_zero` is one cache miss. A last-in-first-out list for each size class and worker thread avoids that. It was not kept at first, as it is 100 lines of unsafe code under every allocation. See the last section.
- **Clock reads** are 43 for a local read and 70 for a forwarded one, and 2.6% of the profile. No caller has more than 0.3%.
- `codegen-units = 1` for single crates is untried.
- The CPU of a failover read was not measured again.

## The cache of freed blocks

The allocator was 10% of the profile of commits and of the main job's traffic, so the cache was built again, for worker threads only
(`14121d17`). Figures are µs of all servers from `cpu --share-client`, with both sides running at once on separate cores of a busy host.

| Three pairs of runs, without LTO | mimalloc alone | With the cache |
|---|---|---|
| Client core, on the owner | 107; 80; 67 | 92; 66; 50 |
| Hrana, on the owner | 86; 71; 52 | 68; 55; 56 |
| Hrana, forwarded | 257; 145; 132 | 218; 118; 120 |

The first pair had a prototype. jemalloc has such a cache itself, and gave 0.78 and 0.75 for Hrana on the owner, and 0.81 and 1.01 for the
client core. It was not chosen, as the memory bounds were tuned and tested with mimalloc. The cache holds up to 2 MiB for each worker.

Release builds of `a657a6ed` and `f5ce78b6`, which also has other work, took 49, 65 and 50 µs against **39, 42 and 46** through the client
core, and 56 to 64 against 49 to 53 over Hrana. PostgreSQL took 23 to 43 in the same runs. **The target of 32 is missed.** Before the
cache, the socket write was 20% of a read, HTTP and the runtime 15%, and the session with SQLite 26%, of which `sqlite3_step` was 7.
No other part had over 3%.
