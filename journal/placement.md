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
