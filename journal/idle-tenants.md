# Closing idle tenants

## Problem
Every tenant that had ever been opened kept an owner, a standby, their tasks and a heartbeat. On `0fdca77` that was 284 kB each, and with 4,000 idle tenants on four servers the loss of one cost 30 s of CPU.

## Options
| Option | Verdict |
|---|---|
| Close the replicas and leave the group in the log | No PUT, and routes stay true. But after the owner's loss the old group must be fenced, which costs 2 s if its members have forgotten it, and a `replicated` tenant would depend on three disks for as long as it sleeps |
| **End the epoch with a seal that names no owner** | Chosen. Draining already did that, so the protocol is unchanged |

A tenant without an owner goes to the server that ranks first for it, which after a failover is not the one with its file. A new field in the seal or the route would have changed a format. Instead each route table keeps the last route that had an owner, and the three route holders redirect to it. If all three restart, the tenant opens elsewhere and fills again.

Closing by time alone would harm the main job: in a Zipf fleet many large tenants are idle for five minutes, and without a standby their first answer takes two more round trips. Closing only beyond a count would leave 128 takeovers for each lost server. So small tenants always close, and the 128 most recently used large ones never do.

## What failed
With a store that answers at once, all tests passed. With 50 ms for a PUT, no tenant stayed closed: the owner's own follower task saw a log that still named it, waited for the seal in flight, and took the tenant back. 4,000 tenants made 17,770 takeovers in two minutes. The benchmark found that, and the test now delays PUTs.

## Figures
`pagefill-bench idle-tenants --batches 10 --pause 6s --serve-arg=--tenant-idle-timeout=2s`, one run on 8 cores of a busy machine, with 10,000 tenants on four servers:

| | |
|---|---|
| Memory for each tenant, summed over the servers | 16.5 kB (23.9 with 4,000 tenants) |
| CPU of three servers in the 15 s after the fourth is killed | 0.35 s, with 135 store requests |
| First read of a closed tenant | 140 ms at the median, at most 211 |

What remains in memory was not profiled. Each member keeps the tenant's state machine, since a promise must never be forgotten. The first read takes two round trips, for the manifest and then the end of the log.
