"""Two members that reach only each other answer a read without the third member's write, in an upgrade.

`PAGEFILL_PREVIOUS_BINARY` names a build of the previous release. The flag gives the release of the isolated server, and then
those of the pair. The pair's listings stall, so only its leases stop it.
"""

import contextlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, BugFound, Case, Cluster, RequestError, Stream, run_case
from support.cluster import SERVER_FLAGS, create_tenant

CASES = [
    Case(flags="--releases=new,new,new"),
    Case(flags="--releases=new,old,new"),
    Case(flags="--releases=new,old,old"),
    Case(flags="--releases=old,new,new"),
]

BINARIES = {"new": BINARY, "old": os.environ["PAGEFILL_PREVIOUS_BINARY"]}
TENANTS = [f"t{index}" for index in range(12)]


def check_pair(cluster: Cluster, is_control: bool) -> str:
    releases = next(flag for flag in sys.argv if flag.startswith("--releases=")).partition("=")[2].split(",")
    cluster.start_store("--no-fsync")
    # The write version must not rise before a server of the previous release has joined.
    servers = {
        index: cluster.start_server(f"s{index + 1}", *SERVER_FLAGS, binary=BINARIES[releases[index]])
        for index in sorted(range(3), key=lambda index: releases[index] == "new")
    }
    isolated, pair = servers[0], [servers[1], servers[2]]
    with ThreadPoolExecutor(len(TENANTS)) as executor:
        list(executor.map(lambda tenant: create_tenant(cluster, tenant), TENANTS))
        for tenant in TENANTS:
            for server in servers.values():
                cluster.execute_sql(tenant, "SELECT count(*) FROM t", via=server)
        cluster.isolate_servers(isolated)
        cluster.set_store_faults(*({"kind": "stall", "method": "LIST", "client": server.node_id} for server in pair))

        def write_and_read(tenant: str) -> float:
            started_at = time.monotonic()
            cluster.execute_sql(tenant, "INSERT INTO t VALUES (1, 'paid')", via=isolated)
            duration = time.monotonic() - started_at
            for server in pair:
                with contextlib.suppress(RequestError):
                    stream = Stream(f"{server.url}/t/{tenant}", timeout=1)
                    if not stream.execute_sql("SELECT value FROM t", close=True):
                        raise BugFound(f"{server.node_id} lacks the row of {tenant}, written in {duration:.2f} s")
            return duration

        durations = list(executor.map(write_and_read, TENANTS))
    return f"no stale read; the writes took {min(durations):.2f} to {max(durations):.2f} s"


run_case(check_pair)
