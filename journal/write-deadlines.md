# A deadline for every write

**Problem.** The manual's table "A read settles the write" had an exception for each path without a deadline: schema changes, cursors, an application's key, Knex, and a driver behind the proxy. Bugs 298 to 303 and 306 showed each one losing or doubling a write. All options below were judged by reading.

## The store's time

| Option | Result |
|---|---|
| The wall clock until the first response | No server can tell a delayed copy of a fast clock from a prompt one of a correct clock |
| An empty read before the first write | It opens a closed tenant for reading first |
| **An empty `POST`, which only its receiver answers** | Chosen. A server of `0059abb1` refuses the body, but adds the time |

All pipelines now go to the keyed path, so a read returns the time too, and the tenants of one seed share it. A client that has sent anything therefore adds no round trip after a failover.

## Long statements

| Option | Result |
|---|---|
| A deadline only for the start | The statement still commits hours after its client was cut off |
| The deadline of 24 hours | The client could report nothing for a day |
| A doubled deadline for each new run | Up to twice the work, and each run loses its transaction |
| **Renewals** | Chosen |

A renewal is an absolute time that the client waits out from the moment it sends it, so a late or repeated one is harmless. The peers' permission to confirm reads still ends at the first deadline, so they need no new message. Only the owner's confirmation of a running copy moves the client's timeout.

## Cursors

Running the write in a transaction with a keyed `COMMIT` needs no new endpoint, but the transaction would be idle while up to 1 GiB arrives. So a cursor has a timed key, whose record holds its first chunk.

## An application's key

A timed key's hash includes its time, so the proxy cannot turn an application's key into one. The peer message already had a deadline and an epoch apart from the origin, so two headers fill them, and an owner of `0059abb1` obeys them. The proxy must not settle such a key, as its application may repeat it.

## Drivers behind the proxy

Two layers that each replay a transaction cannot share a key: the proxy changes the baton, and with it the body. So a driver's requests pass unchanged, and the proxy only routes and hedges. Knex cannot replay, so its transactions stay the proxy's, and their `COMMIT` has only a deadline.
