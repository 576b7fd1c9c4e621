# Suspected bugs in the write-ahead log and in groups

A model-run check of suspicions that earlier checks had left. Unless a case is named, each ran on a cluster in one process. "By reading" means that nothing was run.

| Suspicion | Result |
|---|---|
| A late PUT of a process's first log mark | Real, if that process is still alive: [bug 164](bugs/164-slow-start-replaces-log-mark.md). By reading, that of a dead process loses its compare-and-swap or fails the next start, and that process had logged nothing |
| An outsider's seal skips `verify_log_end` | Not reproduced at either level: `outsider_does_not_seal_the_slot_of_a_lost_record`. Only a server that executes writes skips it, which is the owner, or a peer that holds every announced entry. An outsider relies on a read that is at most 500 ms old, the window that bug 11 records |
| A stale status | Real: [bug 165](bugs/165-stale-status.md) |
| A successor commits a dead owner's unannounced entry after a peer's read | Real, and fixed with bug 33: `standby_does_not_show_a_write_absent_that_only_its_owners_log_holds` |
| A peer's read misses a partitioned owner's deletion or restore | Real: [bug 162](bugs/162-abandoned-deletion.md) |
| Large responses block other tenants' commits on a peer connection | Real, on a rate-limited link between processes: [bug 257](bugs/257-large-responses-block-peer-connection.md) |
| Connection resets in a store outage fail a `replicated` tenant's requests | Real, between processes: [bug 258](bugs/258-peer-resets-in-store-outage.md) |
