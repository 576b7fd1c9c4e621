# Bug 370: a move puts the standby in the owner's rack

- **Status:** fixed.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/move_puts_standby_in_owner_rack.py`.
- **Symptom:** while a new server in the owner's rack filled, the group spanned two racks and did not replicate.
- **Cause:** rebalancing ignores the target's location, and the target becomes the standby.
- **Fix:** a target that is closer to the owner than the standby is fills outside the group, on the owner's `FillFile` calls. It joins only to catch up and take over. Refusing such moves would leave a new server of a small cluster without tenants.
- **Test:** `target_in_the_owners_zone_fills_before_it_joins_the_group` in `crates/pagefill-cluster/tests/cluster/zones.rs`.
- **Cost:** the target follows the log in the bucket meanwhile. The group is still narrow during the handover, and for the whole fill if a call fails or either server runs `0059abb1`.
