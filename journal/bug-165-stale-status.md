# Bug 165: a replaced owner reported its old status

- **Found by:** a model-run check of [suspects](suspects-groups.md), in a cluster in one process. It was not run on separate processes.
- **Symptom:** an owner that was cut off from its peers reported itself as the owner, with its old epoch and txid, after a successor had acknowledged a write.
- **Cause:** a status request needed no proof of ownership.
- **Fix:** the owner first confirms its ownership by its group or by the bucket, as for an operator's command.
- **Test:** `replaced_owner_does_not_report_its_old_status`.
- **What remains:** an owner that gets neither proof within 1 s still answers. It cannot tell its own isolation from a store outage, in which operators need the status. The list of all tenants confirms nothing, and takes the highest epoch among the servers that answer.
- **Cost:** one LAN round trip, and 1 s for a `bucket` tenant in a store outage.

The fixture of `tests/detection.rs` asked for the status at the instant of its faults. It now asks 1 s earlier, and the faults still begin at 15 s. That instant matters: the witness answers in 48 ms if the pings of each whole second meet the fault, and in 79 ms at the other phases that I tried.
