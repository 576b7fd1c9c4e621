# Bug 197: an owner without write access kept its tenant for over 11 s

- **Found by:** the simulation's `store-cutoff` profile, in about 1 of 300 seeds.
- **Symptom:** a write waited 11.2 to 11.4 s, and the manual says 11 s.
- **Cause:** each of the three test writes was followed by a pause of 250 ms, even if it had just waited 1.5 s for its timeout. With the 5 s stall and one tick of 500 ms that is 10.75 s, on a clock that may be 5% slow.
- **Fix:** the 250 ms count from the start of a check. That gives 10 s.
- **Test:** `owner_without_store_writes_is_replaced_in_the_documented_time` measures 10.75 s without the fix.
- **Cost:** the three checks span 4.5 s in place of 5.25 s, so a slightly shorter fault can move a tenant.
