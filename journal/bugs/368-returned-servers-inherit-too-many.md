# Bug 368: returned servers become the standby of twice as many tenants

- **Status:** fixed.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/replication/returned_servers_inherit_twice_as_many.py`.
- **Symptom:** among 600 servers, one inherited 31 tenants from a rack, against a median of 5 to 8.
- **Cause:** placement adds owned and standby tenants, so an empty server wins until it has twice the mean of standby roles. Nothing counted what a server would inherit from one rack.
- **Fix:** a ping reply has that count for the sender's rack, and an owner passes over the servers whose count is above that of two thirds of its partners. See [the design](../placement.md#counting-what-a-server-would-inherit).
- **Tests:** `no_server_inherits_over_twice_the_median_through_six_losses` and `witness_replaces_a_lost_standby_unless_it_would_inherit_more_than_usual` in `crates/pagefill-cluster/tests/cluster/placement`.
- **Cost:** the choice ignores sizes and request rates, apart from disk space.
