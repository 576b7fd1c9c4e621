# Misses under a saturated egress

## Problem

In the seconds after a rack loss the store's egress had a queue of 0.3 s and more, which delayed every tenant's misses and writes. The fills were the suspects. `rack-loss` now divides the survivors' reads by priority, and the stand-in's trace divides them by key. With the small preset, tenants of 200 MB, `--rate 660 --miss-rate 40` and an egress of 14 to 21 MB/s, on `ba42c1b`:

| Bytes | Share |
|---|---|
| `Urgent` and `Commit` reads | 90% in the first second, and nearly all in the second. 40% of the first second's urgent requests were hedges |
| Of those, manifests: the opens of new standbys, and refreshes after a compaction | 22% of all bytes in 3 s of one loss. Boot packs added two thirds as much in another |
| Fills | Under 10%. Their windows were already at the floor |
| Working sets | Under 1% |
| One scan, in one loss of a later build | 8.5 MB in flight, which is over 0.5 s of the egress |

So **making background work yield gains nothing**: foreground demand alone exceeds the link. The question is who waits, and where.

## Design

A FIFO link delays all alike. The excess should wait on the server of the tenant that causes it.

1. **A queue is six replies in a row at 1.4 times the baseline.** The slowest replies to one burst also arrive in a row, so a reply counts only if its request was sent after that of the last fast one.
2. **A tenant that has missed over 192 kB in about a second is busy.** While there is a queue, and for 5 s after a peer's failure, it gets a delay-driven window that starts at 128 kB. Its target is above the fill's, so fills shrink first. Most first answers read less and never meet it.
3. **For 60 s after a failure, scans start at 256 kB** and have a floor of 64 kB in place of 8 MB.
4. **Behind a queue nothing is hedged at once,** and a late hedge waits 500 ms. For 60 s after a failure, a busy tenant is not hedged at once either.
5. **The burst does not teach the baseline.** Background reads pause in a failover, so its replies had counted as samples of an idle link, and six late ones discard a baseline.

## Results

In the model (`misses_of_busy_tenants_do_not_queue_on_a_shared_link`, `scan_after_a_failure_does_not_queue_on_a_shared_link`), as the p99 of another server's unhedged misses, whose idle p99 is 80 ms:

| Case, on a link of 15 MB/s | Without the window | With | Link use |
|---|---|---|---|
| Twelve tenants demand 1.3 times the link | 636 ms | 113 ms | 99% |
| One scan | 2,257 ms | 148 ms | 93% |

With real servers, one run of four losses each, on a machine with a load average above 100. The builds differ only in rules 2 and 3, and the tenants' templates have sketches. Cells are medians in ms:

| | Without the windows | With |
|---|---|---|
| The egress queue: second 0; seconds 1 and 2 | 270; 694 | 180; 231 |
| Other tenants' uniform reads, in those seconds | 672; 1,685 | 302; 528 |
| Other tenants' writes | 1,302; 2,328 | 421; 679 |
| Lost tenants' reads | 2,831; 2,845 | 748; 2,614 |
| First answers of the mix | 1,819 | 449 |

**The target of 1.25 times idle is missed by far,** as such a read takes about 65 ms on an idle link. The runs are noisy: they lost different tenants, and `ba42c1b` had given first answers of 254 ms and queues of 375 and 629 ms on a less busy machine. In both newer builds, many first reads waited for chains of 3 to 13 small store requests, and some tenants were opened from the bucket although they had a standby. That was not explained.

## What failed

- **Removing a window when its delay was gone.** The window had removed the delay, and the backlog then entered the link at once: queues of 540 ms. A window now stays while it has waiters.
- **Creating a window on the tenant's own late reply** (`2196ee7`) passed the model and did not help real servers: other tenants' misses took 1,002 ms at the median in seconds 1 and 2. Tenants had a megabyte in flight before that reply came, and scans bypassed the rule. The model had had neither large reads nor scans.

## Limits

- Reads of unknown size, such as manifests and boot packs, occupy no window. Taking them from the owner would free up to a third of the egress.
- The busy tenants absorb the whole excess. Only fewer bytes for each miss make them faster.

## A real store

- A failover was not hedged for 10 minutes after one 503. That time now starts at 2 s, and grows fourfold with each throttled reply within 2 s of the last.
- Addresses are cached for 5 s, and a burst shares one lookup. Its effect was not measured, as the stand-in has a numeric address.
- `--write-conflicts` makes the stand-in answer 409 to an overlapping conditional PUT. The client needed no change.
- More warm connections were not built. Keeping one open costs a request every 4 s. A connection without a request is free, but `object_store` offers no way to open one.
