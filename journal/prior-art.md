# What trailer indexes and post-copy hydration teach

## The problem

A lost tenant must answer in 200 ms from a store whose every request takes 30 to 80 ms. That buys two or three serial round trips, opening and fencing included, for a database of up to 7.5 million pages. These notes come from a survey of the systems named, made before any code; the decisions are ours.

## Trailer indexes

| Observation | Decision |
|---|---|
| An LTX file ends in an index of varints that can only be parsed from its start. At 30 GB that is 78 MB, and Litestream's VFS loads every index of every file into a hash map before its first read | Entries have a fixed width and sit in checksummed 4 KiB blocks. The entry's position is the page's rank in a bitmap, so a lookup needs one block and no directory. The whole index goes to disk later, and never to memory |
| Finding the files takes LISTs, and then each file takes two more requests, all in series | The manifest and a boot pack have fixed keys and carry every trailer. One round trip opens any tenant |
| An LTX frame has no checksum of its own, so a ranged read cannot be verified | Each frame's checksum covers its page numbers and the layer's random identity |
| Pages are in page-number order. In an aged database a table's leaves are scattered over the file, so a scan is a request for each page | Layers are in B-tree order, as turbolite groups pages by tree. See `layout.md` |
| Two LTX versions share one magic number | Every structure has a version byte |
| Shrinking and regrowing brought back old pages in several systems | A commit that grows the file holds every new page, as zeros if SQLite wrote none. "Newest layer wins" is then the only rule, and the lock-byte page needs no special case |

## Post-copy hydration

| Observation | Decision |
|---|---|
| dm-clone keeps an explicit bitmap, and a whole-region write skips the copy. Systems that inferred presence from holes served zeros | An explicit bitmap, made durable after the pages, plus a checksum for each page |
| QEMU found that queue priority is not enough: an urgent page still waits behind bytes already sent | Misses have their own connections, and the fill is paced by observed delay. See `fill-scheduler.md` |
| Late fetches overwrote newer writes in turbolite | A fetched page is installed only if it is absent and its layer still holds the version at the file's txid, under the lock that checkpoints take |
| Restores failed when retention deleted their files; pinning for six hours blocks collection | The fill pins nothing. It follows the manifest and plans again on a 404 |
| Neon keeps a secondary warm from a heatmap | A standby holds indexes, interior pages and hot pages, as an optimization only |
| SlateDB's collector deleted fence objects, and a stalled writer then committed | An epoch's first seal is never deleted, and a free slot counts only with a recent manifest |
| celld takes about 11 s to fail over, mostly waiting out a 10 s lease | A read needs no lease at all, and the standby can end the owner's in 50 ms. See `leases-and-detection.md` |
