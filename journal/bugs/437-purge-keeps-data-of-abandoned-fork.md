# Bug 437: `purge` keeps the database for a fork that was never created

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/administration/purge_keeps_data_of_abandoned_fork.py`.
- **Symptom:** after an interrupted `fork`, a purge of its source left every row in the bucket for 24 hours.
- **Cause:** the pin of a pending fork is kept until the creation times out.
- **Fix:** a purge writes the tombstone of each pending fork that alone keeps a layer of a purged tenant, and sweeps it. A fork that is still running then fails, and one that is active by then keeps its pin.
- **Cost:** one more GET for each pin in a purge.
- **Open:** the uploads of an abandoned undeletion of the name itself stay until its timeout of 24 hours, as a purge cannot tell it from the creation of the name's next tenant.
