# A long read was repeated until an error blamed the routing

**Found by** a model-run check of leads from reading the code.

**Cases:** `tests/cases/leads/long_read_never_ends_under_writes.py`.

**Symptom.** Under heavy writes a dump failed with "no server took a request", and a read transaction with "idleness or a change of server".

**Cause.** A snapshot expires once the commits since its start fill half of `--page-memory`. The owner reported that as if it had stepped down, so the router repeated the read until its deadline.

**Fix.** The owner tells the two apart. It repeats a new stream's request for 10 s, since one large commit can expire a short read, and then fails it with the cause. The read still does not complete. That would take either merging the versions between readers or stopping the writers, and a read-only token must not be able to stop them.

The case said that an error which names the cause is right, and accepted only a dump. It now requires each response to be one of the two.

**Tests:** `read_whose_snapshot_has_expired_names_the_page_memory` in `crates/pagefill-cluster/tests/backpressure.rs`.

**Cost.** None.

**Still open.** With `--complete`, the case requires the dump, and is an expected failure.
