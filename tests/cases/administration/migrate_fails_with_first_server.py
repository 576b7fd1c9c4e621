"""With an admin token, `migrate` fails every tenant that it has not checked yet once the first `--url` is lost.

Trigger: that server is killed during the run. The other URLs and all tenants stay available.
`--control` passes `--key-file` instead, with which `migrate` needs no admin request for a tenant's token.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, BugFound, Case, Cluster, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=405, expected_failure=".")]

TENANTS = [f"app{index:02}" for index in range(40)]


def check_failover(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    key_path = cluster.enable_authentication()
    servers = cluster.start_servers(4, *SMALL_SERVER_FLAGS)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda tenant: cluster.call_admin("PUT", f"tenants/{tenant}"), TENANTS))
    input_directory = cluster.directory / "migrations"
    input_directory.mkdir()
    (input_directory / "001_create.sql").write_text("CREATE TABLE item (value)")
    credentials = ["--key-file", key_path] if is_control else ["--token", cluster.admin_token]
    urls = ",".join(server.url for server in servers)
    command = [BINARY, "migrate", input_directory, "--url", urls, "--jobs", 2, "--json", *credentials]
    process = cluster.start_process("migrate", command)
    wait_until(lambda: any(cluster.directory.glob("s?/tenants/app*")), "the first check of a tenant")
    servers[0].stop_process()
    exit_status = process.wait(100)
    report = json.loads((cluster.directory / "migrate.log").read_text().splitlines()[0])
    if exit_status != 0:
        raise BugFound(
            f"expected {len(TENANTS)} migrated tenants; {len(report['failed'])} failed, such as "
            f"{next(iter(report['failed'].items()))}"
        )
    return f"{len(report['migrated'])} tenants were migrated"


run_case(check_failover)
