# Bug 163: an idle replicated group kept its restarted members for over 7 s

- **Found by:** the simulation's `group-rebuild` profile, in 10 of 1,500 seeds.
- **Symptom:** two more disk losses 7 s after the first ones left the tenant closed until `accept-data-loss`, because the group still named the first processes.
- **Cause:** there were two.
  - An idle owner noticed restarted peers only with its next ping, after up to 3 s. With both gone, it then gave its standby 5 s to take over, although a restarted standby never does.
  - A peer began to watch a new owner only with that owner's first `Append` or update, 0.5 s or more after the seal. If the owner died before, nothing ended its epoch until a client came. This was 2 of 2,500 seeds after the first fix.
- **Fix:** owners and standbys ping a member as soon as the member list shows another process of its server. An owner whose two peers have both restarted does not wait for them. The peers of a replicated epoch get its route at once, and a server watches the owner of any such route that names it.
- **Tests:** `idle_group_is_replaced_soon_after_its_members_restart` and `idle_group_is_replaced_if_its_owner_dies_just_after_its_takeover`.
- **Cost:** up to two more messages for each replicated epoch. In a cluster of over 33 servers, not every server hears of a start at once, so the 3 s of the next ping can remain.

The profile also failed, in 1 of 1,500 seeds, if it asked for the group just after a planned move, when the status names no standby yet. It now waits up to 1 s for that.
