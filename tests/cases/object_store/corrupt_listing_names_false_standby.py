"""One flipped bit in a listing of the members leaves a tenant without an owner after its next failover.

Trigger: for some seconds the listing of `nodes/` has a server's record with one bit of its node id flipped. The
stand-in's `corrupt_body` does that at random; this case stores such a key. Tenants open meanwhile, the listing
becomes correct again, and another server is killed.

Expected: the two remaining servers take writes for every tenant. `--control` flips no bit.
"""

import base64
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import STORE_URL, BugFound, Case, Cluster, RequestError, Resources, run_case, send_request

CASES = [Case(bug=241)]

RESOURCES = Resources(seconds=50)

TENANT_COUNT = 100
LISTING_INTERVAL_SECONDS = 8


def check_failover(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--first-byte-ms", "2-5")
    servers = cluster.start_servers(3)
    listing = send_request("GET", f"{STORE_URL}/pagefill?list-type=2&prefix=nodes/")[1]
    [(prefix, encoded)] = re.findall(r"<Key>(nodes/[0-9a-f]+/s2,2,)(.*?)</Key>", listing)
    record = bytearray(base64.urlsafe_b64decode(encoded + "=="))
    record[record.index(b"s2")] ^= 1
    corrupt_url = f"{STORE_URL}/pagefill/{prefix}{base64.urlsafe_b64encode(record).decode().rstrip('=')}"
    if not is_control:
        assert send_request("PUT", corrupt_url, b"")[0] == 200
    time.sleep(LISTING_INTERVAL_SECONDS)
    tenants = [f"app-{index}" for index in range(TENANT_COUNT)]
    for tenant in tenants:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(value)")
    send_request("DELETE", corrupt_url)
    time.sleep(LISTING_INTERVAL_SECONDS)
    servers[0].stop_process()

    def get_write_error(tenant: str) -> RequestError | None:
        try:
            cluster.execute_sql(tenant, "INSERT INTO t VALUES (1)")
        except RequestError as error:
            return error
        return None

    if errors := list(filter(None, ThreadPoolExecutor(TENANT_COUNT).map(get_write_error, tenants))):
        raise BugFound(f"expected a write of every tenant; {len(errors)} of {TENANT_COUNT} failed: {errors[0]}")
    return "every tenant took a write"


run_case(check_failover)
