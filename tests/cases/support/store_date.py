"""Faults of the store's `Date` header."""

from harness import Cluster


def shift_date(cluster: Cluster, offset_seconds: int) -> None:
    """Shift `Date` by `offset_seconds`, and return once the only server follows it. The tenant `other` must exist."""
    cluster.set_store_faults({"kind": "shift_date", "offset_s": offset_seconds})
    # A server follows the shift once 8 replies in a row have shown it.
    for _ in range(16):
        cluster.call_admin("GET", "tenants/other/restore-points")
