"""Builds SQL requests, and sends them so that errors are returned and not raised."""

import json
import sqlite3
import time
from typing import Any

from harness import Cluster, RequestError, Server, Stream, decode_value, send_request

ROW_BYTES = 100_000
CLOSE = {"type": "close"}


def retry_sql(
    cluster: Cluster, tenant: str, sql: str, via: Server, timeout: float = 20, token: str | None = None
) -> Any:
    """Repeat `try_sql` until it returns rows or `timeout` seconds have passed."""
    deadline = time.monotonic() + timeout
    while isinstance(result := try_sql(cluster, tenant, sql, via=via, token=token), RequestError):
        if time.monotonic() > deadline:
            break
        time.sleep(0.2)
    return result


def build_requests(*statements: str) -> list[dict[str, Any]]:
    return [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]


def list_outcomes(results: list[dict[str, Any]]) -> list[str]:
    """Return "ok" or the error code for each result of a pipeline."""
    return [result["error"]["code"] if result["type"] == "error" else "ok" for result in results]


def try_sql(cluster: Cluster, tenant: str, *statements: str, **options: Any) -> Any:
    """Return the rows of the last statement, or the `RequestError`."""
    try:
        return cluster.execute_sql(tenant, *statements, **options)
    except RequestError as error:
        return error


def generate_series(row_count: int) -> str:
    """Return a WITH clause that defines `series(x)` for x in 1..row_count."""
    return f"WITH RECURSIVE series(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM series WHERE x < {row_count})"


def insert_rows(cluster: Cluster, tenant: str, row_count: int, via: Server) -> None:
    """Commit `row_count` rows to table `t`, one for each transaction."""
    for _ in range(row_count):
        cluster.execute_sql(tenant, "INSERT INTO t VALUES (1)", via=via)


def count_rows(cluster: Cluster, tenant: str, via: Server | None = None) -> int | RequestError:
    """Return the row count of table `t`, or the error of the request."""
    try:
        return cluster.execute_sql(tenant, "SELECT count(*) FROM t", via=via)[0][0]
    except RequestError as error:
        return error


def build_insert(megabytes):
    return (
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {megabytes * 10}) "
        f"INSERT INTO documents SELECT randomblob({ROW_BYTES}) FROM n"
    )


def create_database(path, megabytes):
    connection = sqlite3.connect(path)
    connection.executescript(f"PRAGMA journal_mode = OFF; CREATE TABLE documents(body); {build_insert(megabytes)}")
    connection.close()


def encode_value(value: Any) -> dict[str, Any]:
    if isinstance(value, int):
        return {"type": "integer", "value": str(value)}
    return {"type": "text", "value": value}


def build_execute(sql: str, *arguments: Any) -> dict[str, Any]:
    return {"type": "execute", "stmt": {"sql": sql, "args": [encode_value(value) for value in arguments]}}


def decode_result(result: dict[str, Any]) -> Any:
    """Return the rows of a successful statement, or the code of a failed one."""
    if result["type"] == "error":
        return result["error"]["code"]
    rows = result["response"].get("result", {}).get("rows", [])
    return [tuple(map(decode_value, row)) for row in rows]


def run_pipeline(stream: Stream, *statements: str, close: bool = False) -> list[Any]:
    """Send `statements` as one pipeline, and return the `decode_result` of each."""
    results = stream.send_pipeline([build_execute(sql) for sql in statements] + [CLOSE] * close)
    return [decode_result(result) for result in results[: len(statements)]]


def run_cursor(url: str, sql: str, token: str | None = None) -> list[dict[str, Any]]:
    """Return the entries of a cursor on a new stream of the tenant at `url`."""
    status, body = send_request("POST", f"{url}/v3/cursor", {"batch": {"steps": [{"stmt": {"sql": sql}}]}}, token)
    if status != 200:
        raise RequestError(body["code"] if isinstance(body, dict) else f"HTTP_{status}", str(body))
    return [json.loads(line) for line in body.splitlines()[1:]]


def build_count_query(row_count: int) -> str:
    """Return a query that reads no table, and uses about 0.2 s of CPU for each million of `row_count`."""
    return f"WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c LIMIT {row_count}) SELECT count(*) FROM c"
