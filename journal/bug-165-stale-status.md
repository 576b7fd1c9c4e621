# Bug 165: a replaced owner reported its old status

- **Found by:** a model-run check of [suspects](suspects-groups.md), in a cluster in one process. It was not run on separate processes.
- **Symptom:** an owner that was cut off from its peers reported itself as the owner, with its old epoch and txid, after a successor had acknowledged a write.
- **Cause:** a status request needed no proof of ownership.
- **Fix:** the owner first confirms its ownership by its group or by the bucket, as for an operator's command.
- **Test:** `replaced_owner_does_not_report_its_old_status`.
- **Second fix:** an owner without either proof refuses if no other member of its group answers a ping. The request then reads the log, or fails with `UNAVAILABLE` (`replaced_owner_without_peers_and_store_reports_no_status`). In a store outage its peers answer, so operators still get the status. It costs up to 400 ms more.
- **What remains:**
  - An owner without proof still answers if it reaches a member that does not know of its successor, or has no group. It cannot tell that from a store outage. See `expected_failure_of_bug_165_owner_without_store_reports_its_old_status`.
  - A server that reaches the store but not the owner reports the log's epoch and txid as `closed`, with no owner. So does an owner whose group is silent and whose store takes over 1 s.
  - A status does not settle a deletion or restore with an unknown outcome. A SQL read does.
  - The list of all tenants confirms nothing, and takes the highest epoch among the servers that answer.
  - An exact answer needs a field that marks a status as unconfirmed, and so a new peer message. That was not built.
- **Cost:** one LAN round trip, and 1 s for a `bucket` tenant in a store outage.

The fixture of `tests/detection.rs` asked for the status at the instant of its faults. It now asks 1 s earlier, and the faults still begin at 15 s. That instant matters: the witness answers in 48 ms if the pings of each whole second meet the fault, and in 79 ms at the other phases that I tried.
