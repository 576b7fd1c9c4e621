# Bug 143: a successor named two lost servers as its peers

- **Found by:** the simulation's `server-loss` profile, which holds recovery to the manual's times.
- **Symptom:** when two of three servers went silent, the first write took up to 4.8 s, and the manual says 2.7 s.
- **Cause:** the witness took over before either peer counted as dead, and named both in its new group.
  That group could not commit, so it needed a second revocation.
- **Fix:** a successor whose two chosen peers are both silent starts alone.
- **Tests:** `lost_servers_are_replaced_in_the_documented_time`. Without the fix 6 of 150 seeds failed,
  among them the test's 8 and 17. With it 10 of 1,000 failed, for the causes below.
- **Cost:** if both peers were only slow, the tenant has no standby until its next change of group.

## The remaining seeds

In a cluster of three, no third rack answers, so the witness waits 400 ms before it opens the tenant. The
revocations take 2,013 ms, on a clock that may be 5% slow. Between the two, the fence waited 100 ms for
promises of members whose calls had already failed.

It now revokes as soon as the calls in flight cannot make a quorum
(`successor_revokes_dead_members_without_waiting_for_their_promises`). That left 3 of 2,000 seeds, by at most 45 ms.

Then 2 of 2,000 seeds failed, since the witness opened the tenant, in about 90 ms, only after its 400 ms. The router
counted the silent owner as the third rack that must answer before it passes over the standby. It no longer does, so the
open overlaps the wait. The takeover itself still waits 400 ms.

- **Tests:** `last_of_three_servers_opens_the_tenant_while_it_waits_for_its_peers`, and seed 377. All of 2,000 seeds pass.
- **Cost:** in a cluster of three, a witness whose own link stalls for 100 to 400 ms opens the tenants that it gets requests for.
