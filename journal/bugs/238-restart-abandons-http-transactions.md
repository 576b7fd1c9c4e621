# Bug 238: a graceful restart abandoned transactions over HTTP, which kept the write lock

- **Status:** fixed, within the limits under "Not fixed".
- **Found by:** a model-run check of histories.
- **Case:** `tests/cases/clients/restart_abandons_http_transactions.py` (also `--owner`, `--slow` and `--readers`).
- **Symptom:** during a restart under load, writes through other servers waited 8 s and failed with `OVERLOADED`.

## Cause

The listener closed without regard to open transactions. A `COMMIT` then got a refused connection, and its transaction
held the write lock for the idle timeout of 5 s. Each `BEGIN IMMEDIATE` that was queued on the stopping server was still
answered, and held it for 5 s more. Two in a row outlast a writer's 8 s.

I traced every request of `history_check.py --load 0.6 --injectors 1 --faults terminate --no-undo` on `ea600ed`. Two of six
runs had `OVERLOADED`, and each such error followed two or three transactions whose last request was refused or got no
response. The other runs had stalls too: each of the six had 827 to 956 requests of over 2.5 s. One run whose client sent a
refused request to another server had none.

## Fix

After the handovers the server stays a member, and its listener stays open until it knows of no transaction over HTTP, for
0.5 to 5 s. The response that ends a transaction is held until the closure, if all of its requests came to this server and
no other was between two requests. The client's next `BEGIN` is then refused before it takes a lock. No response is held while a
transaction has been idle for 2 to 5 s, as it may be waiting for one.

| Case | Before | After |
|---|---|---|
| Through a router, or the owner | 3 failed transactions and 10 failed writes | None; writes of up to 0.7 s (2 runs each) |
| The history check, seed 4 (one run) | 16 abandoned transactions in 11 restarts | 7 in 9 |

**Tests:** `crates/pagefill/tests/cli/http_drain.rs`. Without the bound of 5 s, `endless_transaction_does_not_prevent_a_shutdown` fails.

**Cost:** a shutdown takes 0.5 to 5 s longer, and a `COMMIT` through that server can be answered that much later. The
server cannot see that a transaction has ended on another one, so behind a load balancer 5 s is usual.

## Two regressions of that fix

A model-run check of the fix found both. Their cases are in `tests/cases/history`.

**Reset connections** (`restart_resets_new_connections.py`). Keep-alive ends before the listener closes, so each request
opened a connection, and the closure reset those in the backlog. nginx returned 502 for 2 and 5 requests in two runs of 15
restarts. The listener now drops new SYNs with a socket filter, waits 10 ms, and accepts its backlog before it closes. One
run then had no error in 188,925 requests. Test: `shutdown_serves_a_connection_in_the_accept_backlog`. Cost: a connection
that begins in those 10 ms is refused at its retransmission, about 1 s later.

**An expired outer transaction** (`held_commit_expires_outer_transaction.py`). Held responses were released only once, so a
client's second inner `COMMIT` was held until its outer transaction expired. They are now released whenever a transaction is
idle. Test: `enclosing_transaction_survives_several_inner_commits`. Cost: meanwhile other clients can begin transactions,
which the closure can interrupt.

## Two more regressions

A second model-run check of restarts found both. Their cases pass on `ea600ed`, and failed after the changes above.

**A closed connection** (`restart_closes_accepted_connection.py`). One that was accepted during the drain was closed 250 ms
later, although the listener stayed open. Those 250 ms now count from the listener's closure. Test:
`connection_accepted_during_the_drain_stays_open_for_its_request`.

**A slower outer transaction** (`held_commit_expires_outer_transaction.py --slow`). A hold of 2 s and a client's pause of 3.2 s
exceeded the idle timeout. A shorter hold would only narrow that, so no response is held if another transaction was open when
its request arrived. The release after 2 s remains for one that begins later. Test:
`inner_commit_does_not_consume_the_idle_timeout_of_an_enclosing_transaction`.

After that change, no test failed without the release: the two earlier tests of enclosing transactions fail only without both
rules. `held_response_is_released_for_a_queued_transaction` now fails without the hold or the release. So does
`each_held_response_is_released_when_a_later_transaction_is_idle`, which also fails if responses are released only once.

## Queued deferred transactions prevented the hold

A model-run check of restarts found this regression of `65e9110`. A deferred `BEGIN`, Python's default, is answered without
the write lock, so each queued writer was an open transaction and no response was held. With four clients of one tenant, 10 of
48 other writes failed with `OVERLOADED` (`tests/cases/clients/overlapping_transactions_disable_http_drain.py`). Holding every
response again was tried, and fails that commit's test of an outer transaction.

Another transaction now prevents the hold only if it has no request in flight. With two and with four clients (one run each),
no write failed or took over 0.6 s. Test: `listener_closes_between_deferred_transactions_that_queue_for_the_write_lock`.

A model-run check of that change found that a write which queued for 2 s counted as idle, and released the held responses. With
14 clients, about 20 of 48 other writes failed (`overlapping_transactions_disable_http_drain.py --clients 14`). A transaction with a
request in flight is no longer idle, and one run then had no failure. Test:
`request_that_queues_for_the_write_lock_does_not_release_a_held_response`. Cost: a slow query extends a hold.

## The last transactions, and the idle time of a held client

Three variants stayed open. They had two causes.

**The 5 s were those of the drain, not of a transaction.** Without a quiet moment in them, every open or queued transaction was
abandoned: with slow ones (`--slow`), or beside overlapping read transactions, which prevent the hold (`--readers`). Now a second
phase follows, unless a request has shown that clients use a load balancer. It holds every response that ends a transaction and
releases none. It gives 5 s to each transaction that was requested in the first 6 s, as the drains of handovers and WebSockets do.
Neither variant has a failure now. Tests: `each_queued_transaction_gets_its_time`, `writers_end_although_a_read_transaction_is_always_open`.

**A hold used up another transaction's idle timeout** (`held_commit_expires_concurrent_transaction.py`). The server cannot tell
which transactions belong to the held client. So at a release it restarts the idle timeout of each, once for each baton, with a
heartbeat. An owner of `0059abb1` ignores that. Test: `transaction_that_waits_for_a_held_response_is_extended_once`.

**Cost:** if clients stay on the server, its drain can take 19 s instead of 5, and a `COMMIT` in the second phase is answered at
its end. A transaction that its client abandons during a hold can keep the write lock for 7 s instead of 5.

Rejected: HTTP 307 for a late `BEGIN` would need no hold, but clients that do not repeat a redirected POST would fail behind a
load balancer, where they succeed now. Hrana's `base_url` names an address that clients of a load balancer may not reach.

## Not fixed

- A `COMMIT`'s response waits for the closure, which is what keeps its client from beginning a transaction that it cannot end.
- By reading: a held response still delays a transaction that its client has open on another server or on a WebSocket.
- A client that can reach no other server loses a transaction that it requests over 6 s into the drain, if that is open at the
  closure. Some request of such a client must fail.
- The history check's client sends each request to a random server, also a stopped one, and never repeats it. No running
  server sees that request, so that check can still show `OVERLOADED`. So can a load balancer that neither has noticed
  `/health` nor retries a refused connection.

Rejected, by reading: to refuse a late `BEGIN`, or to roll back at the closure, would fail transactions that continue
through a load balancer. To expire an idle holder sooner, or to let writers wait longer, would break a documented limit.

## A related lead: requests of 45 to 53 s on two servers

Five runs of `history_check.py --servers 2 --racks 2 --seconds 150 --load 0.6 --seed 742679` on `ea600ed` reached at most
37 s. Every request of over 30 s was on a WebSocket of a stopping server, while the other was stopping too, or was cut off
and killed. The drain holds responses until the socket's last request is answered, and that request waits out its routing
timeouts. `--shutdown-timeout` bounds the sum. No document promises less, so I changed nothing.
