# Bug 470: idle client connections took all file descriptors

- **Status:** fixed.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/idle_connections_take_all_descriptors.py`.
- **Symptom:** 20,000 idle connections failed a server's compactions, checkpoints and write-ahead log, and no other client could connect.
- **Cause:** client connections had no limit.
- **Fix:** clients may have all of the process's descriptors but half, or 16,384, and at most 100,000. At that limit a new connection evicts others: those of the tenant with most, idle ones first, and then the least recently used. A connection belongs to the tenant whose token it last presented. Those without a request count as one tenant, and so do those without a tenant's token.
- **Not chosen:** refusing new connections, which have no tenant yet, and so would lock out all tenants; and a limit for each address, which a load balancer would exceed.
- **Failed first:** each new connection evicted a further batch while the last was still closing, so a burst evicted every connection.
- **Test:** `largest_group_loses_its_longest_idle_connections` in `crates/pagefill-server/src/listener/connection_table.rs`.
- **Measured:** while 19,900 connections were opened and kept on a server with 20,000 descriptors, another tenant's misses took 54 / 87 ms (median / p99) and its commits 66 / 92, against 49 / 77 and 59 / 84, with no error. That is one run on a loaded machine.
- **Cost:** one reading of the clock for each read and write, and a hash for each request.
- **Limits:** an evicted connection is closed without a message. The proxy verifies no token, so it takes a connection's tenant on trust.
