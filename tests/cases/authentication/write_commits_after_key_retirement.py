"""A running pipeline whose token was signed by a retired key goes on committing writes.

Trigger: a pipeline of slow reads and a final INSERT starts before step 5 of the key rotation. No fault.

Expected (docs/security.md: after step 5 "old tokens ... are refused"): the INSERT, which starts after
`key reload` has succeeded, commits nothing. `--control` runs `revoke` instead, which stops it (bug 54).
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case

CASES = [Case(bug=145)]

RESOURCES = Resources(cores=1)

SLOW_READ = "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s WHERE x < 5000000) SELECT count(*) FROM s"
SLOW_READ_COUNT = 30


def check_retirement(cluster: Cluster, is_control: bool) -> str:
    key_path = cluster.enable_authentication()
    cluster.start_store("--no-fsync")
    admin_flags = ["--url", cluster.start_server("s1").url, *cluster.auth_flags]
    cluster.call_admin("PUT", "tenants/app")
    old_token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    cluster.execute_sql("app", "CREATE TABLE t(written_at)", token=old_token)
    cluster.run_cli("key", "add", key_path)
    cluster.run_cli("key", "reload", *admin_flags)
    statements = [SLOW_READ] * SLOW_READ_COUNT + ["INSERT INTO t VALUES (unixepoch('subsec'))"]
    with ThreadPoolExecutor() as executor:
        stream = cluster.open_stream("app", token=old_token)
        stream.timeout = 300
        pipeline = executor.submit(stream.execute_sql, *statements, close=True)
        time.sleep(1.5)
        if is_control:
            cluster.run_cli("revoke", "app", *admin_flags)
        else:
            cluster.run_cli("key", "retire", key_path)
            cluster.run_cli("key", "reload", *admin_flags)
        finished_at = time.time()
    time.sleep(1.5)
    new_token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    if rows := cluster.execute_sql("app", "SELECT written_at FROM t", token=new_token):
        delay_seconds = rows[0][0] - finished_at
        assert delay_seconds > 0, "the INSERT preceded the command's end; raise SLOW_READ_COUNT"
        raise BugFound(f"expected no row, but the old token's INSERT ran {delay_seconds:.0f} s after the command")
    assert pipeline.exception().code == "AUTH_JWT_INVALID", pipeline.exception()
    return str(pipeline.exception())


run_case(check_retirement)
