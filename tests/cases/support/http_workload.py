"""Sends the transactions of `driver_workload` over plain HTTP, without a driver's keys and retries."""

import json
import time
from typing import Any

from support.driver_workload import draw_statements, operation_ids
from support.http import send_http
from support.replay_checker import CONSTRAINT_ERROR, UNKNOWN_OUTCOME, Operation
from support.sql import CLOSE, build_requests, decode_result

# It outlasts a short fault, so that the `COMMIT` reaches the owner.
LATE_COMMIT_DELAY_SECONDS = 0.25


class RequestFailure(Exception):
    """A request without results. `args` has its code and its message."""


class HttpStream:
    def __init__(self, tenant_url: str, timeout_ms: int):
        self.url, self.headers = f"{tenant_url}v3/pipeline", {"Pagefill-Timeout-Ms": str(timeout_ms)}
        self.baton: str | None = None

    def execute_sql(self, sql: str, close: bool = False) -> Any:
        """Return the rows, or the code of the statement's error."""
        body = {"baton": self.baton, "requests": build_requests(sql) + [CLOSE] * close}
        response = send_http("POST", self.url, body, headers=self.headers)
        if response.status != 200:
            has_code = response.text.startswith("{")
            raise RequestFailure(json.loads(response.text)["code"] if has_code else "TRANSPORT", response.text)
        pipeline = json.loads(response.text)
        self.baton, result = pipeline["baton"], decode_result(pipeline["results"][0])
        return result if isinstance(result, str) else list(map(list, result))


def run_statements(stream: HttpStream, operation: Operation, is_interactive: bool) -> None:
    """Stop at the first error other than a constraint's, and record it."""
    for sql in ["BEGIN IMMEDIATE", *operation.statements, "COMMIT"] if is_interactive else operation.statements:
        is_last = sql == "COMMIT" or not is_interactive
        if is_last:
            operation.commit_start = time.monotonic()
        result = stream.execute_sql(sql, close=is_last)
        if isinstance(result, str) and result != CONSTRAINT_ERROR:
            operation.error = result
            if stream.baton:
                stream.execute_sql("ROLLBACK", close=True)
            return
        if sql not in ("BEGIN IMMEDIATE", "COMMIT"):
            operation.results.append(result)


def run_operation(client: str, tenant_url: str, kind: str, timeout_ms: int) -> Operation:
    """After a failed request of a transaction, send `COMMIT` anyway, which the proxy must refuse."""
    operation_id, stream = next(operation_ids), HttpStream(tenant_url, timeout_ms)
    statements, is_interactive = draw_statements(kind, operation_id)
    operation = Operation(operation_id, client, kind, statements, not kind.startswith("read"), time.monotonic())
    try:
        run_statements(stream, operation, is_interactive)
    except RequestFailure as failure:
        code, operation.message = failure.args
        is_unanswered_commit = code == "TRANSPORT" and operation.commit_start is not None
        operation.error = operation.error or (UNKNOWN_OUTCOME if is_unanswered_commit else code)
        operation.is_settled_by_reads = code == UNKNOWN_OUTCOME
        if stream.baton and code != "TRANSPORT" and operation.commit_start is None:
            send_late_commit(stream, operation)
    operation.end = time.monotonic()
    return operation


def send_late_commit(stream: HttpStream, operation: Operation) -> None:
    time.sleep(LATE_COMMIT_DELAY_SECONDS)
    try:
        if stream.execute_sql("COMMIT", close=True) == []:
            operation.error = f"COMMIT succeeded after {operation.error}"
    except RequestFailure:
        pass
