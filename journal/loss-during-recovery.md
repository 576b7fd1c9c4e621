# A loss during a recovery

**Question:** does anything break when further racks are lost while the first one's tenants take over, load standbys and fill?

**Method:** `pagefill-bench campaign` on the loopback addresses of one machine: 12 servers in 6 racks, 72 tenants of 20 MB
at both durability levels, 120 requests a second, 20 MB/s of egress, so that fills take 4 to 30 s. Lost racks return with
empty disks. Other work kept all cores busy, so the times, in ms, are upper bounds. Each row is one run.

| Build | `--losses` | First answers | Median | Slowest | Failed or wrong | Writes read back |
|---|---|---|---|---|---|---|
| `d613e2b9` | `crash:12-35,crash:13-35,silent:50-75,silent:52-75,crash:90-120,silent:90-120` | 98 | 180 | 888 | 0 | 3,060 |
| `d613e2b9` | `crash:12-20,silent:14-22,crash:16-24,crash:19-27,silent:21-45` | 51 | 157 | 880 | 0 | 1,108 |
| `af6598c8` with the fixes of bugs 417 and 427, debug profile | `crash:12-30,silent:13-30,crash:17-30,crash:40-60,silent:40-60` | 70 | 482 | 3,729 | 0 | 1,492 |

**Result:** no request of any tenant failed, no answer was wrong, and no tenant left a live server.

- A tenant that loses two members waits 0.6 to 1 s for their leases, as documented. That is the slow part of each row.
- In the last row every lost tenant of the last two losses lost two members. While three racks were down, all groups had
  moved to the other three, and nothing spreads complete groups again when racks return, apart from rebalancing. Its slowest
  requests also waited over 1 s for pages.
- Not tested: tenants whose fill outlasts a compaction, and three racks within 2 s, which can take all members of a group.
- `campaign` panics if every rack is lost at some time, because it sends its own requests to servers that never are.
