# The listener, shutdown and local processes

## Shutdown that fails no request

`axum::serve` was not used. It has no TLS and no idle timeout, and its graceful shutdown closes idle keep-alive connections at once. A request already on its way over such a connection gets a reset, and the client cannot tell whether its write ran. The libSQL HTTP clients do not retry.

The order that was built:

1. `/health` turns 503 and the tenants are handed over, while the listener still accepts and forwards requests. Closing the listener first would refuse clients for the whole handover.
2. The accept backlog is emptied and the listener closed.
3. Every response carries `Connection: close`, and idle connections stay open for 250 ms more.
4. The process exits when the last connection has finished.

Measured with the stand-in at its defaults: 90 keep-alive clients on 30 tenants across three servers, two of which got SIGTERM 3 s apart. Of 4,111 inserts, each followed by a read, none failed, and the tables held exactly 4,111 rows. The slowest pair took 0.89 s, and the first server exited 0.74 s after its signal. A refused connection went to the surviving server, as a load balancer would send it. The parts were not measured separately. A client that sends at the very instant the 250 ms end can still get a reset; HTTP/1.1 has no way to close that window.

## Children of `dev` and `demo`

In the terminal's process group, Ctrl-C would reach the store and the servers together, and each server would then wait for a dead store until its shutdown timeout. Each child has its own group, so the parent stops the servers first. That would leave orphans when the parent is killed, so each child also asks the kernel for SIGKILL on its parent's death.

## Mistakes

- `/metrics` answered 200 with an empty body. The newest Prometheus exporter records for `metrics` 0.25 while the workspace used 0.24, and each version has its own global recorder, so everything compiled. A test that looks for a named series found it.
- `/` was first only the status page. Clients that name their tenant in `Host` open their WebSocket there too, so it dispatches on the handshake header.
- With a fill cap sized for one tenant, the demo's fill took 18 s, because rendezvous hashing put 7 of its 9 tenants on one server. The hash was suspected and cleared: 3,000 names split 1,023, 993 and 984. The cap now scales with the tenant count, and the whole demo takes 12 s.
- One run showed four takeovers of 436 ms each on three different servers, against 43-63 ms with the directories on tmpfs. Equal times on independent servers point to one stalled `fsync` in the shared stand-in; the disk was busy with builds. This was not traced further.

## Process limits and deployment files

The server raises its limit on file descriptors to the hard limit. SQL runs on a pool of at most 1,100 threads, apart from `--worker-threads`. The unit in `deploy/` passes `systemd-analyze verify`, and a server with its settings makes only system calls that it allows.
