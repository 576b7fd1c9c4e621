# A consistent copy in a second bucket

## Problem

A plain copy of a live bucket fails `verify`: the manifest that it took names layers which were collected before their turn, or its log has holes. It also carries the original's servers, as members and as owners.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Copy objects in dependency order, the manifest last | The log after the copy's floor is live to its readers. Records that arrive out of order prove a gap, so `verify` fails while a round runs, and for good if the source is lost then. In order, a tenant gets one record for each round trip, or 18 a second |
| The same with a window, and `durable_slot_count` rewritten | Works while the copy follows every record, and not after the source has collected some |
| Only the latest state | Cheapest, with no write for each commit. But the copy has no restore points, and a disaster often begins with a mistake |
| The latest state as the floor, at a position that the source's log never reaches (built) | |

The copier merges the source's tail into one layer, and publishes that state as a floor 100,000 epochs ahead, marked as a discontinuity. All records lie below the floor, where no reader of the previous manifest looks, so they are copied in any order, and one compare-and-swap makes everything visible. The floor has no owner, so a cluster on the copy has nobody to fence or to ask for an unshipped tail. Its slot is the source's slot plus its manifest revision, which rises with every change: the copy itself says what has been copied, and the copier keeps no state.

Pins are not copied. A fork and its source are copied at different moments, so the source's pins may not be what the fork's copy needs. The copier pins in the copy before it publishes a fork, and collects only after all tenants, by the same rules as a server.

## Not destroying the copy

- A missing manifest in the source is a failure, never a deletion.
- A source that was wiped and filled again has the same names. The first check compared positions only, and a test's new tenant happened to reach the same position, and would later have passed it. The epoch nonces are compared as well.
- New layers are read back and verified before they are published, which doubles the reads. Otherwise a damaged source would replace a good copy. Large commits that are only in the retained log are copied without that check.
- Once a server starts on the copy, a copier that comes back with the original must not overwrite it. The copy's settings name its one writer, which reads them before each change of a manifest. A server clears that entry, and waits 5 s if a writer held it. A single write that is delayed for longer than that, on a tenant whose manifest the new cluster has not changed yet, could still land; the manual says to stop the copier first.

## Cost

1,000 small tenants, the stand-in at its defaults, a machine with a load average of 65 to 145:

| Round | Time | Reads, writes, listings |
|---|---|---|
| No tenant changed | 3.2 s | 3,012, 67, 28 |
| All changed, first version | 24.8 s | 82,300, 6,067, 7,122 |
| All changed, with the log read by its listing | 23.4 s | 20,250, 6,068, 7,116 |
| The same, with 256 tenants at once in place of 64 | 10.9 s | 20,188, 6,068, 7,064 |

The first version read 64 slots past every tenant's floor, as `restore` did, to detect lost records. The listing already proves more than that, so the window is now the number of listed records. I expected that to cut the time too, but a round is bound by the serial requests of each tenant. `verify --all` went from 69,104 reads to 7,004, and takes 20 s either way. The first copy of a 2.1 GB tenant, stored as 462 MB, took 6.3 s.

### Requests of a round, after later changes

A round lists each bucket with up to 260 requests. An unchanged tenant costs 2 reads and a listing, and a name whose tenant has expired 4 reads. The record of each past `pagefill cutover` costs 4 reads, and new tenants wait for another listing of those records. A changed tenant costs about 40 requests, and a read and a write for each new object. A log record that an interrupted round has left costs a 4-byte read in each bucket. Against a store that takes 30 to 80 ms, a round of 1,000 small tenants takes 1.5 s if none has changed, and 11 s if all have.

In a recovered cluster, the first open of each tenant takes two more round trips, which fence any write of `copy` that is still in flight.
