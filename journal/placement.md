# Placement without a planner

## Problem

600 servers in 21 racks hold 40,000 tenants of very different sizes, and no server sees the whole fleet. A lost rack's tenants must spread over all survivors, or a few links carry the whole fill. A returning rack must not set off a second mass move.

The rules in `placement.rs` are local. Rendezvous hashing picks the first owner. The standby is the least loaded of three ranked members in other racks. A server whose cost exceeds 1.2 times the mean of 12 sampled peers moves one tenant, the largest that narrows the gap, to the lightest of them.

## Method

`cargo run --release -p pagefill-cluster --example placement [SEED]` calls those functions on a fleet without I/O; `tests/placement` asserts bounds on the same fleet. Sizes are log-normal (median 1 GB, sigma 1, clamped to 200 MB to 30 GB; 66 TB in all), and request rates are Zipf from 1,000 a second. In a round, which is about three minutes, every server plans on the loads from before the round. Standbys are chosen on current loads, while real ones are up to 500 ms old, and a move always finishes within its round.

## Results

Ranges are the lowest and highest server over the mean. Seed 0; moves are since the row above.

| Stage | Moves | Cost | Owned bytes | Standby bytes |
|---|---|---|---|---|
| Created | | 0.57 to 1.58 | 0.55 to 1.65 | 0.39 to 1.45 |
| 10 rounds | 165 (2.3 TB) | 0.76 to 1.20 | 0.74 to 1.28 | 0.62 to 1.38 |
| 200 rounds | 30 (0.3 TB) | 0.81 to 1.16 | 0.75 to 1.18 | 0.59 to 1.38 |
| A rack of 29 is lost | | 0.81 to 1.23 | 0.79 to 1.26 | 0.78 to 1.29 |
| 20 rounds | 6 (0.08 TB) | 0.83 to 1.17 | 0.79 to 1.19 | 0.78 to 1.29 |
| It returns empty; 10 rounds | 142 (1.8 TB) | 0.35 to 1.18 | 0.28 to 1.20 | 0 to 1.35 |
| 200 rounds | 76 (0.8 TB) | 0.60 to 1.13 | 0.45 to 1.14 | 0 to 1.31 |

Over seeds 0 to 2, the lost rack's 1,923 to 1,978 tenants (3.0 to 3.2 TB) went to 542 to 555 of the 571 survivors. The mean is 3.4 tenants and 5.5 GB; the worst survivor took 10 to 12 tenants, or 33 to 38 GB. That worst case is mostly one 30 GB tenant, so no placement could do much better. It fills in about five minutes at 1 Gbit/s before compression.

The return itself moves nothing, because ownership is in the log and not in the hash. Rebalancing then moves 218 to 229 tenants (2.5 to 2.6 TB), a ninth of the number that failed over, and dies down to about one move in ten rounds. A rack that returns within 80 s with its disks gets its tenants back by another path, which this does not model.

## Options tried

| Variant | Effect |
|---|---|
| One standby candidate, not three | Standby bytes reach 1.75 to 1.88 of the mean, against 1.38 to 1.45. The spread of a lost rack is the same (worst survivor 35 GB) |
| Also move when a sampled peer is below the mean by 1.2 | The returned rack reaches 0.86 of the mean cost in 10 rounds, against 0.35. It takes 416 moves (4.7 TB) against 142, the first balancing takes 5.6 TB against 2.3, and the highest cost is no lower (1.16 against 1.13) |

I expected three choices to spread a lost rack better. They do not, since only a twentieth of a server's standby tenants come from any one rack, and that share is random.

## Decision

The rules stay. The most loaded server sets the fleet's capacity, and the second variant doubles the traffic without lowering it.

Two weaknesses remain. A returned server receives few, large tenants (as few as 6% of the mean count), since large moves close the gap fastest. And it becomes a standby only when a tenant next needs one, so it can hold none for long.

## Disk space, returned racks and groups of three

The rules above failed on real machines. After four losses, 181 tenants stayed incomplete on 10 full servers beside 8 empty ones, and 9 had been moved. Three causes:

- No rule knew about disk space.
- A server with an incomplete tenant never moved any, so a full server never did.
- Only a server at 1.2 times the mean acted, once in three minutes. A returned twentieth of the fleet leaves the others at 1.05.

The model had no disks and counted rounds, not minutes, and the variant that fills a returned rack was rejected because it did not lower the highest load. That was the wrong measure: the next loss is larger, and the empty disks are the spare space.

### The target asks

If sources push, all of them see the same empty server in their cached loads and overfill it, so the target needs an admission protocol anyway. If the target asks, it has the only count that matters. Each second a server looks at the loads from its last pings. It asks a server whose fills exceed its disk, or, every 30 s and then until nothing is due, one that has more than its share. The source decides on its own fresh load. Both count a planned move as finished, so that eight can be in flight. A move is an ordinary fill, so it needs no rate limit of its own.

Six servers with 300 MB disks (tmpfs), 36 tenants of 30 MB, a checked write and read for each tenant every second. Three are killed, which leaves too little space, and come back empty. One run of each build, on a busy machine:

| | `5647c01` | `d55e8f7` | With replica groups (`18e5441`) |
|---|---|---|---|
| Incomplete after the loss | 13 | 9 | 9 |
| None incomplete, after the return | not in 90 s | 6 s | 4 s |
| Tenants on each server at the end | 10, 21, 5, 0, 0, 0 | 6, 6, 5, 7, 6, 6 at 43 s | 6 each at 45 s |
| Failed or wrong requests | 0 of 8,634 | 0 of 7,272 | 0 of 6,678 |

With 12 servers in 4 racks, 96 tenants of 10 MB and no disk limit, a returned rack had its 24 tenants after 45 s, nearly all of it the wait for the first check. None of 18,698 requests failed, and the slowest write after the return took 0.10 s.

Faults found on the way, by reading or in runs:

| Fault | Fix |
|---|---|
| A tenant that moved for space would fail back, as its old server has more of its pages | Failback needs space for the whole tenant |
| The old file stayed for 90 s, blocking the fills for which it had moved | It is trimmed when a fill lacks space |
| A move to a server whose disk then failed never ended, and the source's fill stayed paused | The source cancels it |
| On 24 machines, a rack lost 21 s after another returned: 87 of 486 tenants had shown no ready standby. The likely cause is that new standbys load behind the moves | The previous owner, which has the pages, becomes the standby. Not measured again on that fleet |

### Which tenant moves

The model, seed 0. A round is now one request by each server, not three minutes.

| Choice | First balancing | Rack's return | Fewest tenants, of the mean |
|---|---|---|---|
| The old rules | 195 moves, 2.6 TB | 218 moves, 2.6 TB; lowest cost 0.60 after 10 hours | 0.06 |
| The largest that narrows the gap (`48c17d1`, removed in `75811bd`) | 206, 2.4 TB | 308, 3.6 TB; 0.80 | 0.07 |
| Nearest the source's mean size | 810, 1.5 TB | 1,641, 2.8 TB; 0.80 | 0.67 |
| **Mean size for an underloaded target, else the largest** | 498, 2.0 TB | 1,560, 3.0 TB; 0.80 | 0.67 |

A server with four huge tenants has its share of bytes and almost none of the requests and failovers. Typical tenants cost five times as many handovers.

### Partners

A server shares groups only with its partners, so that their connections stay warm and their loads are at most 5 s old. A ring of neighbours or a fixed partition would change for everyone when a server joins. Instead the fleet is divided into cells of about 9 by the hash of the node id, several times over, and partners share a cell. The relation is symmetric, and has the triangles that a group needs, since in a failover the standby calls the witness.

| Divisions | Most servers that one shares groups with | Survivors that inherit, of 571 | Most tenants on one |
|---|---|---|---|
| None (the old rule) | unbounded | 542 to 555 | 10 to 12 |
| 4 | 53 | 445 | 21 |
| **8** | 93 | 503 to 510 | 12 to 15 |

The bound costs spread, and the placement test's limit went from 90% of the survivors to 85% for that reason. Its limit of 15 tenants on one survivor is unchanged.

A failover's seal names the new group with no time for a ping. In a silent rack loss the cached state would call the dead owner's neighbours alive. So the first suspicion of a server pings its partners in that rack, and they are suspected too before the takeover timeout ends.

A returned server still becomes a standby only when a group changes.

## The resulting rules

| Situation | What moves |
|---|---|
| A server's running fills need more space than its disk has, or the disk fails | Within seconds, its incomplete tenants move as they are to servers with room. Complete ones move if that is the only way to make room |
| A server has less than 80% of the mean load, or another has over 120% | The lighter server takes up to 8 tenants at a time until neither holds. It fills each one first, with spare bandwidth, and keeps a fifth of its disk free |

Load counts bytes, 256 MiB for each tenant and 32 MiB for each request a second. A standby is chosen among servers with disk space to inherit the tenant. A new server takes new tenants and standbys at once, and others from 30 to 45 s later. A server that restarts within 80 s gets back those tenants that are still far from filled. A closed tenant reopens on its last owner, which keeps the files for 30 days, unless it restarts or a fill needs their space.

## Uneven inheritance

Among 600 servers in three zones, a survivor inherited 6 tenants at the median and up to 28, and its first answers slowed with that count, from 375 to 1,172 ms. The first guess was that owners use few standbys. The larger cause is that a server has one to seven partners in any rack, and inherits from each.

Every owner can compute that number from the member list. It now divides a candidate's chance by it, with weighted rendezvous hashing (`021fada1`), which needs no message. A model of that fleet, with tenants of equal cost, gives the count on a lost tenant's new owner:

| Choice of the standby | Median / p90 / p99 / most | Highest load over the mean |
|---|---|---|
| The least loaded of three | 7 / 13 / 19 / 25 | 1.03 |
| **The same, weighted** | 6 / 10 / 14 / 20 | 1.03 |
| Weighted by the power 1.5 | 6 / 11 / 16 / 24 | 1.03 |
| Weighted, of one | 6 / 9 / 13 / 18 | 1.45 |

The rest is the variance of independent choices. Existing groups keep their standbys.

## Counting what a server would inherit

After six losses with empty returns, the rule above still passed one server 31 tenants. It compared total loads, which say little about one rack. A ping reply now has the number of tenants that its sender would inherit from the rack of the pinging server.

A throwaway model had 600 servers in 20 racks and three zones, 40,000 tenants, and counts as old as the pings. All new rules kept roles off a seventh of the servers, which raises their medians. Each cell is the sixth loss of one seed, or the range over three.

| Choice of the standby | Inherited: median; most | Most new standbys on one server in that loss |
|---|---|---|
| The least loaded of three | 7 to 8; 19 to 22 | 103 to 118 |
| The first whose count is within the partners' median | 9; 15 | 116 |
| The same, with the witness as the first candidate | 10; 17 | 90 |
| The lowest count of three, with the witness | 9; 14 | 112 |
| The first within the count of two thirds, with the witness | 10 to 11; 17 to 21 | 61 to 84 |
| **The same, plus the owner's own choices of the last 5 s** | 10 to 11; 15 to 17 | 61 to 80 |

**The last column was the surprise.** A kept witness leaves only the lost rack's zone for the new standby, and only about five common partners there. So a third of the fleet loaded all new standbys, and the empty servers most. A witness has no pages either, so it can take that role at no cost, which uses a second zone. Rules that prefer the lowest count send every owner to the same empty servers.

With the servers' own function, 21 racks and no stalls, the test's six losses give 5; 8, 6; 9, 7; 12, 7; 11, 8; 15 and 9; 15, and at most 51 new standbys on a server. The median grows because moves are off and the returned racks own nothing. In `returned_servers_inherit_twice_as_many.py` the most standby roles fell from 108 to 71, and the next loss passed a server 15 at the median and 19 at most, against 11 and 26.
