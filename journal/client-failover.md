# Failover in the client core

## Problem

In `rack-loss`, 8% of first requests failed because their entry server was lost. A silent server cost the 60 s timeout, a write in flight ended in `OUTCOME_UNKNOWN`, and every open transaction failed.

## Decisions

- **Three layers.** `routing` delivers one request at most once. `session` keeps one stream alive by restoring its settings and replaying its transaction. The driver's `stream` and the proxy's `relay` are thin on that.
- **Ping, then ask a member, then hedge.** A hedge on a timer would send every `bucket` write (50 ms) twice. A hedge that the standby declines would carry the body, once for each request. A ping and a question are small, and all requests to a server share them. The question goes over the members' control lane, which load does not delay, and it starts the standby's takeover clock early. None of the alternatives was built.
- **Verify an advertised address without a token, in the background.** That one rule covers NAT, firewalls, certificates, and another cluster at the same private address, and no request waits for it. The cluster id in each request covers an address that is reused later.
- **Replay one request at a time.** One merged pipeline would let run-ahead fetch all pages together. But if an early request ends the transaction only in the replay, as `OR ROLLBACK` can, the later ones would commit by themselves. For the same reason a request that can commit or end the transaction makes it unreplayable.
- **Hash the response's bytes after the baton.** That includes row counts, rowids and errors, and the proxy never parses rows. A replay on a server of another release can mismatch, which is only an error.
- **No replay after the idle timeout.** It would be correct, but a program that idles in a transaction would pass every test and fail only under contention.
- **The proxy issues its own batons.** With the server's, a client that sent `COMMIT` to a server and then repeated it through the proxy would get it replayed and applied twice.
- **The proxy is the server's router with another upstream,** so v1, cursors, WebSockets and the refusal of drivers exist once. It puts `baton` last in a body, as a relayed request could otherwise match a refused driver.
- **`pagefill-knex` uses the proxy.** A second implementation of keys and replay in JavaScript would be a second place for a loss.
- **Keys come from the operating system.** A generator in the process gives the children of a `fork` equal keys, and an equal write would count as a repeat.
- **Heartbeats only on multi-threaded runtimes.** A blocking connection runs no task between calls.
- **The proxy refuses an application's key on a stream with state.** It first dropped the key there, as a replay changes the body that the key is bound to. A repeated write then applied twice.

## HAProxy

- HAProxy adds an `Idempotency-Key` and rewrites the path to the keyed one, so `retry-on empty-response` is safe.
- Without `option http-buffer-request`, 1 to 4 of 8 writes in flight got a 502 in most runs: a request whose body arrives in a second packet is not repeated. With it none did in five runs, also for a frozen server.
- `shutdown-sessions` on `/health` would end the requests of every draining server, so the check is `/ping`. With `fall 2` at 50 ms it also ended requests that were still connecting to a stopping server.
- The refusal of a repeated request is turned into `OUTCOME_UNKNOWN`, since it says nothing about the first copy.

## Wrong guesses

- A cursor's first line does not start with its baton: `serde_json` sorts the keys.
- Two temporaries of one mutex in one expression deadlocked the first ping that was late.
- The delivery's nested futures exceeded the compiler's recursion limit in a caller's `spawn`. It is boxed.
- The first design missed a server that answers its clients but is cut off from its peers. A request that waits asks the members too.

## A wrong answer that the fault run found

`pagefill-faults run --failover-clients` saw one read of three commits that were then lost with their owner. The cause was not in the client. A transaction that must empty SQLite's page cache forgets the cache's dependency first, and empties it at SQLite's next read. An inline run whose budget ended between the two left the pages in the cache, and its repetition used them with no dependency. The need to empty the cache now lasts until SQLite has been told.

## Measurements

The wait after the loss of the server that a client was calling, as median / maximum in ms, through the Python driver and the proxy alike. No call failed.

| Fault | Read | Write | Rest of a transaction of four statements |
|---|---|---|---|
| Crash | 23 to 26 / 40 | 155 to 158 / 176 | 165 to 170 / 227 |
| Freeze | 25 to 26 / 57 | 194 to 198 / 264 | 226 to 230 / 270 |

`tests/clients/measure_failover.py PAGEFILL 2` took 16 to 23 samples for each cell, with 72 small `bucket` tenants and three servers on 8 cores of a busy machine. A range spans the medians of the two clients.

Through HAProxy:

| The entry server | Slowest write | Failed writes |
|---|---|---|
| Stops | 0.3 s | 0 |
| Crashes | 0.35 s | 0 |
| Freezes | 1.2 s | 0 |

These are the worst of five runs with eight writers and three servers on one busy machine, as in `tests/clients/test_haproxy.py`.

## Copies that fail together

`replicated_history_has_no_unknown_outcome` once saw a read fail with `UNAVAILABLE` after 160 ms, when the client's links were reset. By reading, the read had been hedged to every server, and the client then gave up at the first reset because no server was untried. Resets of three open copies could also use up its three attempts. Copies that are open together now count as one failure, and the first failure is always followed by another copy. `tests/lost_copies.rs` reproduces that error without the change.
