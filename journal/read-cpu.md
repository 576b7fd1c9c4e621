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
- **The future of a peer request** is copied whenever its task is spawned, which was 10% of the owner's profile for a forwarded read.
- The CPU of a failover read was not measured again.
