"""A request whose stream closes inside a transaction acknowledges every write, and rolls all of them back.

Trigger: BEGIN and INSERT without COMMIT, on a stream that the same request closes: `v1/batch`, `v3/pipeline`, and
`v1/batch` with SAVEPOINT.

Expected (E1; Q17 gives STREAM_STATE_DISCARDED for a lone BEGIN): an error, or the row exists.
`--control` adds COMMIT.
"""

from harness import BugFound, Case, Cluster, run_case, send_request

CASES = [Case(bug=21)]


def check_acknowledgements(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(id INTEGER PRIMARY KEY)")
    url = f"{server.url}/t/app/"

    def send_batch(statements: list[str]) -> bool:
        status, response = send_request(
            "POST", f"{url}v1/batch", {"batch": {"steps": [{"stmt": {"sql": sql}} for sql in statements]}}
        )
        return status == 200 and not any(response["result"]["step_errors"])

    def send_pipeline(statements: list[str]) -> bool:
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements] + [{"type": "close"}]
        return all(result["type"] == "ok" for result in cluster.open_stream("app").send_pipeline(requests))

    cases = [
        ("v1/batch", send_batch, "BEGIN"),
        ("v1/batch", send_batch, "SAVEPOINT a"),
        ("v3/pipeline", send_pipeline, "BEGIN"),
    ]
    lost_cases = []
    for row_id, (name, send_statements, begin_sql) in enumerate(cases):
        is_acknowledged = send_statements([begin_sql, f"INSERT INTO t VALUES ({row_id})"] + ["COMMIT"] * is_control)
        assert is_acknowledged or not is_control, name
        if is_acknowledged and not cluster.execute_sql("app", f"SELECT id FROM t WHERE id = {row_id}"):
            lost_cases.append(f"{name} with {begin_sql}")
    if lost_cases:
        raise BugFound(f"expected an error or the row; got success and no row from {lost_cases}")
    return "every acknowledged row exists"


run_case(check_acknowledgements)
